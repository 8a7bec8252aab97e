# Hundreds of TypeScript votes at once were late

**Status:** fixed.  **Found by:** [a benchmark](../../building-on-it.md).

**Cause.** Most of a vote's cost is in verifying its receipt. The first votes' receipts were verified while the last had yet to be sent, and that work also set off copies.

**Fix.** Receipts and copies take their turns behind the rest of the burst. These are two runs each of 900 votes, given 6 s before the cutoff, with 25 real validators on one busy machine.

| | timely | requests | the last was sent after |
|---|---|---|---|
| before | 586, 471 | 4,495, 3,217 | 4.8 s, 9.5 s |
| after | all | 1,107, 1,137 | 2.6 s, 2.0 s |

**Cost.** In a burst, the first receipt and the first copy wait until all are sent. That takes 2 to 3 ms a vote, so several thousand still need a fleet.

**Test.** "no vote of a burst waits to be sent while the others' receipts are verified", in `clients/typescript/test/submitting.test.ts`.

## The fix dropped receipts

A tester on real processes found that after caff1760, 3,443 of 5,000 votes to a healthy mesh failed as `unavailable`, given 5 s of patience. Receipts waited for their turn, but the timer that gives up did not. Nor did the one that settles for a late receipt.

Both now queue behind the receipts that have come, and so does settling for a late receipt after the cutoff while another request is under way. The cost is that a vote in a burst can fail later than `patienceMs`, by the length of the queue.

**Test.** "receipts that wait their turn outlast a patience of …", in the same file. Without the fix all of its 100 votes fail. "after the cutoff, a late receipt is not preferred to a timely one that waits its turn" shows the other case.
