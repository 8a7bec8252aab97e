# A mailbox on a slow link never got a dealing

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** 25 founders shared 2 Mbit/s. Their dealings would have crossed in 19 s, but after 100 s none had.

**Cause.** An upload was cut after 8 s by its sender, and after 10 s by the mailbox, and all began again in step. A ping that waited behind the upload would have closed the connection too.

**Fix.** A sender cannot see an upload's progress through buffers and proxies. So both ends allow a minute and a second for each KiB, and an upload has
a connection of its own, with no pings. Downloads have the same time. After a failure, `join` pauses for a random time that grows to 8 s.

**Cost.** A mailbox that hangs during an upload is noticed only after minutes, and a mailbox keeps idle connections as long.

**Test.** `crates/tidemark/tests/ceremonies/waits.rs`.
