# One liar could make the Rust client, an observer or a validator take 500 to 800 MB

**Status:** fixed.  **Found by:** a review.

**How it showed.** A 66 MB reply of empty contacts unfolded before it was verified. A short reply that came a byte at a
time, among junk frames, took as much.

**Cause.** An empty record takes seven times its length. And each byte of a body kept alive the whole buffer that it had
come in.

**Fix.** Pieces are copied as they come. Lists and objects are counted before a reply is parsed, and most replies may
take 8 MiB, where they could take 64.

**Cost.** One copy of each reply.

**Test.** `a_reply_that_unfolds_does_not_cost_a_command_300_mib` and
`a_reply_that_comes_a_byte_at_a_time_among_junk_takes_no_more_memory_than_its_limit`, in
`crates/tidemark/tests/disks/lying_servers.rs`.
