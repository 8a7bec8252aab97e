# A minority's signed refusals stop an epoch that had a quorum throughout

**Status:** open.  **Found by:** an independent test of the core.

**How it showed.** In a network of 50,000 keys, two validators of seven were cut off together from 2 to 6 s into an epoch. When they were ready again, a third was killed.
Every vote had its receipt at the first try, but the epoch was stopped, and "12 of 12" was withheld. With 40,000 keys it was calm.

**The promise.** D106. There was no outage, and never more than f validators were away.

**Cause.** `Refusing::sign` binds a validator once those that it hears signing could make a majority with f liars. That is 2 of 7, or 5 of 25. They then deny having taken the last call's votes, and so count as away for 6.5 s more.

**Why it stays.** Those five and eight liars could have shown clients a proof of an outage, and the clients would then have waited out the epoch. No honest validator can tell that the liars did not.
Raising the proof from a majority to a quorum would bind only f + 1, but an outage that leaves 13 to 16 validators could then not be proved, and that is the usual one. The price is a withheld result, and never a wrong one.

**Test.** `tests/known/run minoritys-refusals-stop-an-epoch` is expected to fail.
