# After a rescue swapped two keys' numbers, a quiet fleet refused their votes

**Status:** fixed.  **Found by:** a tester, by reading, and then shown on real processes.

**How it showed.** Both keys' next votes failed as second hashes.

**Cause.** The fleet used a key's remembered number without asking for news, since a signature under the wrong number is only refused. But it had by then
saved the hash under that number, which was the other key's.

**Fix.** After a quiet spell, the fleet first asks the anchor log and the validators for news. If none comes in a second, it uses the key's number all the same.

**What we got wrong at first.** `d9c7e2f7` waited for that news without limit. A tester then showed, with the log down, that votes were late after a handover, and lost with a fast clock.

**Fix for that second.** We had thought that the store cannot tell a renumbered key from a replaced one, whose successor must keep its hash. It can: each row names its key, and a replaced key has no other number.
So when a vote meets a second hash, the fleet looks up who saved the first. If that key now has another number, its signature under the old one is void, and its row gives way.
The store notes that hash, since the client's own record goes by numbers too, and would object again after a restart.

**Not chosen.** A store whose rows go by the key. It needs a migration of every store, and a key and its replacement must still share one place.

**Cost.** If its keys were added after the genesis, a fleet that has had no receipt for two epochs sends its next votes one round trip later. Saving them still waits for nobody.
A second hash now also costs one read of its epoch's votes, and one write. A key that the rescue left with no number at all looks like a replaced one, so its rows stay for those few epochs.

**Test.** `tests/known/renumbered-keys-lose-votes.py`, and `votes_that_were_saved_under_swapped_numbers_get_their_receipts`, which starts from the store that such a second leaves.
