# A vote with a mistaken time barred the true vote of that epoch

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** `submit` was given a block time many epochs ahead. Every validator refused the vote, and when that epoch came, the true one was refused as a second hash.

**Cause.** The hash was signed and recorded first. The record must stand, since a liar that has seen the signature can send it on later.

**Fix.** `submit` and Python's `submit` sign nothing for an epoch that will not begin within their patience. They go by the clock, unless the newest batch shows that the epoch may have begun, so a slow clock loses no vote.
The first try (`6938be73`) still signed whenever no server answered.

**The second fix.** A vote for an epoch that was open but had not begun was still signed. `bc30b3bb` refused those, but a tester showed that a slow clock then lost every timely vote
while batches lagged. The newest batch cannot tell those cases apart, but the `Date` of the replies that bring it can. The batch now decides only if there is no date, or if it proves both clocks slow.

**Cost.** A machine whose clock is over 15 s behind may ask for the newest header before a vote. `--sign-only` and `sign` ask nobody, and still sign.

**Test.** `an_epoch_is_too_early_only_if_the_newest_batch_agrees_with_the_clock` and `a_vote_two_epochs_ahead_of_a_true_clock_is_too_early`.
