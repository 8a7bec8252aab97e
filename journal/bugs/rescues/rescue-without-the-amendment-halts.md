# The log anchored a batch before it had the amendment

**Status:** fixed.  **Found by:** a review, and then a tester on real processes.

**How it showed.** All four disks were lost just after `registry apply`. The log had the batch but not the amendment,
and took the rescue. The mesh gave no receipt in 90 epochs.

**Cause.** Validators offered amendments every 1 to 3 s, apart from their batches.

**Fix.** The log holds a batch back until it has the amendments that the batch names, and whoever offers it gives those
at once.

**What was weighed.** A wait with no end would let one lost amendment keep an emptied log from ever taking the later
batches.

**Cost.** Such a batch is anchored four round trips later. After a minute in which nobody gives the amendment, the log
goes on without it.

**Test.** `a_batch_is_anchored_only_after_the_amendment_that_it_applies`, in
`crates/anchor/tests/anchor_log/amendments.rs`.
