# A new disk was ready before it had the old attestations

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** Each disk was replaced as the guide says. `ready` took 2.4 s, and copying the retired key's
attestations 27 s. Afterwards nobody had any of them.

**Cause.** A history counted as complete by its batches alone.

**Fix.** After each start, `ready` awaits one pass over the retired keys' epochs, with each page answered by a quorum.

**What was weighed.** Counting missing attestations would keep a validator `voting` for ever where one is already lost.

**Cost.** A new disk is `voting` for longer. A validator that knows too few URLs to ask a quorum does not wait.

**Test.** `a_new_disk_is_ready_only_once_it_has_the_attestations_of_a_retired_key`, in
`crates/tidemark/tests/disks/attestations.rs`.
