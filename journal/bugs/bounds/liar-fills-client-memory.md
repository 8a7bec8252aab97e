# One liar could make a client take 4 MiB for each fate that it awaited

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** A validator answered 600 requests for fates with almost 4 MiB each, and no end. With 1 GiB, the Python program aborted.

**Cause.** Each reply had a limit, but their sum had none. The TypeScript client had the same fault.

**Fix.** One server's unfinished replies share 32 MiB, and one of under 16 KiB always has room. In Rust, a read that finds no room is made
again, one at a time, and a submission or a fate is asked of another server. A reply that is left unread is copied out of the HTTP library,
where each piece would keep a whole buffer alive.

**Cost.** Hundreds of long reads at once from one server take longer, since some are made twice.

**Test.** `unfinished_replies_share_one_budget_and_an_honest_servers_all_arrive`, in `crates/client/tests/hostile/padding.rs`, and
`clients/typescript/test/padding.test.ts`.

**Not chosen.** A reply that waited for room would use up its connection's window, and hold up the very replies that it waited for.
