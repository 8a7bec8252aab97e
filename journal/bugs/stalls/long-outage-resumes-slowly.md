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

**A partial fix.** Only a final batch opens another epoch, and the next must follow the gaps. So the batch before them now [opens enough](../../open-epochs.md#slow-agreements-a-schedule-that-widens)
to last until they are signed, by an estimate from their number. With at most 32 epochs of 12 s, and the rates above, receipts go on after about 80 days with 25 validators, and over a year with four.
`receipts_go_on_while_a_hundred_thousand_gaps_are_signed` shows it. Gaps that take far longer than the estimate still outlast the open epochs, as in the second test below.

**Test.** `the_gaps_of_a_year_long_outage_can_be_signed_within_two_epochs`, in `crates/protocol/tests/eras/histories.rs`, and
`receipts_go_on_for_as_long_as_the_gaps_take`, in `delays.rs` beside it, are expected to fail.
