# A saved submission is sent without asking to keep the first hash

**Status:** fixed.  **Found by:** an independent test of the clients and connectors, on real processes.

**How it showed.** A Python worker that had lost its record signed a second hash, and `send` raised `SecondHash`. Another `Client` with the same record sent that submission again, and got a receipt. The batch counted neither hash. All validators were honest, and held the first.

**Promise.** Sending the same submission again is always safe, and an honest validator that holds the first hash [keeps it](../../first-hash.md).

**Cause.** `Client::keeps_first` looks only at what is in memory. A client that has signed nothing for that epoch has not read the record, so its request has no flag.

**Fix.** It reads the record first, if it does not know the vote. A hash that was allowed as a second has [a line that says so](typescript-held-vote-is-not-withdrawn.md), and is still sent without the flag.

**Test.** `tests/known/run saved-submission-cancels-the-first-hash`.
