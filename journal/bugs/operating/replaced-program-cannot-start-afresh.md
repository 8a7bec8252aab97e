# A process whose program file had been replaced exited when it learned of a rescue

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** A new release was installed over the file of a running validator. After a rescue it said "cannot start afresh after the rescue (No such file
or directory)", and exited. A supervisor would have restarted it.

**Cause.** It ran the path of its own program, which Linux then gives as `PATH (deleted)`.

**Fix.** If that path does not exist, it runs `/proc/self/exe`. That is the release which was running, so a rescue upgrades nobody.

**Cost.** In that case `ps` names the process `exe` until it is next started.

**Test.** `a_process_starts_afresh_although_its_file_has_gone`, in `crates/node/src/process.rs`.
