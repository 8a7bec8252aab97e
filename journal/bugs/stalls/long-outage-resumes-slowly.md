# After an outage of weeks, the present epoch is not final within two epoch lengths

**Status:** open.  **Found by:** a tester on real processes.

**How it showed.** On a busy machine, four validators took 22 s to reach the present after 30 days, and 46 s after 60. Thirteen took 54 s after
21 days. The promise is 24 s. Receipts came within 3 s, and gaps became final from the start. But the open epochs ran out after 37 s, and
submissions were then refused as `busy` until the gaps were done. Nothing is lost.

**Cause.** Every skipped epoch gets an empty batch of its own, with a quorum's signatures, in order. Four validators make about 10,000 a
second, and thirteen about 3,000.

**What was tried.** Gaps are already signed in runs of 2,048, and checked in batches. No speed-up can keep the promise for every outage, since
each gap must be hashed and stored before the next batch can name it. At the rates above, 24 s cover 33 days with four validators, and
10 with thirteen.

`681ef895`, on the branch `attempt/late-orphans`, signs only the last gap of each run. The signatures of a year then fit in two epochs. But the other gaps do not verify, for the anchor log or for any
released reader (`a_released_reader_can_verify_each_gap_of_a_run`), and we promise a quorum's signatures on every batch.

Nothing was built against the refusals. Only a final batch opens another epoch, and it must follow the gaps. Opening one sooner would change the rule that keeps the backlog bounded.

**Test.** `the_gaps_of_a_year_long_outage_can_be_signed_within_two_epochs`, in `crates/protocol/tests/eras/histories.rs`, and
`receipts_go_on_for_as_long_as_the_gaps_take`, in `delays.rs` beside it, are expected to fail.
