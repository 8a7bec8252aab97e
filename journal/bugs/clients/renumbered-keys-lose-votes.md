# After a rescue swapped two keys' numbers, a quiet fleet refused their votes

**Status:** fixed.  **Found by:** a tester, by reading, and then shown on real processes.

**How it showed.** Both keys' next votes failed as second hashes.

**Cause.** The fleet used a key's remembered number without asking for news, since a signature under the wrong number is only refused. But it had by then
saved the hash under that number, which was the other key's.

**Fix.** That exception is gone. Like a project's number, a key's is not used after a quiet spell until the anchor log or a recent header shows that no rescue was missed.

**Not chosen.** To delete the wrong rows afterwards, the store would have to tell a renumbered key from a replaced one, whose successor must keep its hash.

**Cost.** If its keys were added after the genesis, a fleet that has had no receipt for two epochs sends its next votes one round trip later. Saving them still waits for nobody.

**Test.** `tests/known/renumbered-keys-lose-votes.py`.
