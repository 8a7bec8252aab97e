# A stranger who read the mailbox could halt a sound mesh for good

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** Two newcomers of four approved a change, and lost their machines. Every `join` held the amendment back. A stranger put
it together from the public letters, and posted it. Batches stopped, and a rescue needed the lost keys.

**Cause.** Only our commands checked that the next committee was still there.

**Fix.** A validator announces a new coin or version only while it finds a quorum of the next committee ready. Checking before approving
would not do, since newcomers can fail after the last approval. Nor would checking in the API, which a lying validator skips, or only
before proposing, since one honest proposal and f liars are enough for a batch to adopt it.

**Cost.** Such a change takes up to a second longer, or 3 s if a member hangs. If a quorum depends on newcomers, the validators must reach their published URLs, with no
password. The guard holds once f + 1 honest validators run it. Newcomers that fail in the last few seconds, or after the handover, still stop
the mesh. The simulator makes no surveys, so it runs without the guard.

**Test.** `crates/tidemark/tests/operators/successors.rs`, and the rule's own in `crates/protocol/src/amendments/successors.rs`.
