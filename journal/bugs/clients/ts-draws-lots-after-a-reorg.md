# Of two held hashes, TypeScript signed either at random

**Status:** fixed.  **Found by:** an independent trial of the product, on real processes.

**How it showed.** Forty identical workers gave a block's hash, and a second later that of the block which replaced it. They split 21 to 19, and `allowSecondHash` cancelled only half the time.

**Cause.** Each call drew its own moment in the epoch, and only then recorded its hash. Python could do the same with two calls at once, since the first look-up to end decided.

**Fix.** Calls for one vote take turns, in the order in which they were made, in both libraries.

TypeScript still records a hash only when it sends it. Recording it at once, as the others do, would have ended the one good way to handle a reorg, which is to abort the held vote and give another.
So of two *processes* that hold different hashes for one key, either may be the one that signs. They never both do. The same holds for the other clients if neither process could look its numbers up before the hold.

**Cost.** None that shows.

**Tests.** `holding.test.ts`, `the_first_of_two_hashes_stands_although_its_look_up_ends_last`, and the case "a reorg" of `tests/known/clients-vote-alike.py`.
