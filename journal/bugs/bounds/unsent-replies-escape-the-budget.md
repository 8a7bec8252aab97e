# Unsent replies escaped the memory budget, into the kernel

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** 300 connections asked for the genesis and read nothing. The validator's sockets held 1,017 MB, and nobody was evicted.

**Cause.** A reply's charge ended once the kernel took it, and the kernel takes up to 4 MB for each socket.

**Fix.** [`shallow.rs`](../../../crates/http/src/shallow.rs) lets a socket hold under 32 KiB unsent. A connection counts until that has left too, and is reset if
it is dropped sooner. What a client sends while it takes nothing is charged. Long writes are no longer gathered, so that slow
readers of one batch share one copy of it. A slow reader's requests are read each time that it takes more.

**Cost.** A system call for each 16 KiB of a long reply. Slow readers' replies now count in the budget for longer.

**Test.** The first three in `crates/http/tests/hidden_costs.rs`.

**Not chosen.** Adding the socket's share to every connection's charge would have halved the number of followers.

**What is left.** Only the kernel's `tcp_mem` bounds what is sent and not yet acknowledged, and what waits unread for its turn.
