# A worker that has lost its record cancels its own vote

**Status:** open.  **Found by:** an audit of the known bugs, and then shown on real processes.

**How it showed.** `tidemark submit` ran twice in containers with no volume, for two blocks of one epoch. Both runs got receipts, and the batch counted neither hash. Two machines with one key do the same.

**Cause.** Only the client remembers what it has signed. A validator whose lanes hold the first hash receipts the second, because that is also how a vote is withdrawn.

**What would fix it.** No client can, since nothing on its machine outlasts the container. None of these has been built.

| design | verdict |
|---|---|
| A request says that it is meant as a first hash, and a validator whose lanes hold another valid one refuses it | The best. `Lanes` already lists each submitter's runs, so it needs no index and no round trip. The flag must pass through gateways, merged requests and a handover's relay. A liar can still pack the second hash. |
| Validators refuse every second hash that is not in one bundle with the first | It needs no flag, but breaks every released program that withdraws a vote. |
| A client with a new record first asks what the lanes hold | It takes a signed route, since votes are secret until their batch. It misses two machines whose records are both old. |
| A second record beside the key | Keys are often on a read-only mount, and TypeScript is given no path. |

**Until then,** keep `~/.local/share/tidemark`, or `XDG_DATA_HOME`, on a volume, and give each key to one machine.

**Test.** `tests/known/lost-record-cancels-a-vote.py` is expected to fail.
