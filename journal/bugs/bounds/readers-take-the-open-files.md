# Readers took the open files that the disk needs

With a hard limit of 256 files and 400 readers that kept reconnecting, a validator ran out of files, stopped, and blamed its disk.

Connections were limited to three quarters of the files. But an evicted one left the table at once, and kept its socket until its task next ran, while
the server went on accepting. The server now counts tasks, and accepts nothing while it has more than its limit. With a limit of 16,
`http/tests/open_files.rs` saw 23 sockets before, and sees at most 17.

A quarter of a small limit is also too little for a validator's own calls to a large committee, so 512 files are kept back, or half if that is fewer.
With both changes, those readers caused no shortage in 110 s. The two were not tried apart there.
