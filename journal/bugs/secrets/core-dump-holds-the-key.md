# A core dump held the key

A release build aborts when an invariant breaks. Where the system keeps core dumps, that wrote the validator's key and share to a file outside the key folder.

`main` now begins by marking the process as not dumpable. Setting `RLIMIT_CORE` to 0 would not do, since the kernel ignores it when it pipes dumps to a program.

The price is that only root can attach a debugger or a profiler, or read such files as `/proc/PID/io`. The lab reads only `stat` and `status`, which stay open to all.

`a_crash_dumps_no_core_however_high_the_limit` aborts the program, and fails without the fix.
