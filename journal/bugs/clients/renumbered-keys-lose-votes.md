# After a rescue swapped two keys' numbers, a quiet fleet refused their votes

**Status:** partly fixed.  **Found by:** a tester, by reading, and then shown on real processes.

**How it showed.** Both keys' next votes failed as second hashes.

**Cause.** The fleet used a key's remembered number without asking for news, since a signature under the wrong number is only refused. But it had by then
saved the hash under that number, which was the other key's.

**Fix.** After a quiet spell, the fleet first asks the anchor log and the validators for news. If none comes in a second, it uses the key's number all the same.

**What we got wrong at first.** `d9c7e2f7` waited for that news without limit. A tester then showed, with the log down, that votes were late after a handover, and lost with a fast clock.

**Not chosen.** To delete the wrong rows afterwards, the store would have to tell a renumbered key from a replaced one, whose successor must keep its hash.

**Cost.** If its keys were added after the genesis, a fleet that has had no receipt for two epochs sends its next votes one round trip later. Saving them still waits for nobody.
If its keys were swapped and no server answers in that second, it still loses those votes.

**Test.** `tests/known/renumbered-keys-lose-votes.py`. For the rest, `votes_that_were_saved_under_swapped_numbers_get_their_receipts` is expected to fail. It starts from the store that such a second leaves.
