# Taking the history and the routes out of the node

## The problem

The `node` crate was three things: the shell around the protocol, the store of final batches with their attestations, and the HTTP API.
It had 13,500 lines of code, and any of its files could reach any field of `Handle`. The history took a type of its own from the attestations, which use the history.
A gateway, which has no key and no history, could not have served one route without a driver and a data folder.

## What we chose

| crate | what moved there | what it asks of its process |
|---|---|---|
| `history` | the archive, the tasks that make attestations, and the validators' URLs | `Host` (four methods) and `Shares` (two) |
| `api` | every route, and the status page | `Intake` (four methods) for submissions, and `Backend` for the rest |

The node implements all four traits. Files kept their names, so `git log --follow` finds their past.

**Cost.** The node fell from 13,475 lines to 9,885, but the three crates together have about 210 more, which are the traits and their implementations.
A request with submissions makes one more allocation, for a boxed future. We did not measure that. `--log` now knows these modules as `tidemark_history` and `tidemark_api`.

## Options that we did not build

- **Moving `Handle` with the routes.** That needs no traits. But `Handle` holds the driver's inbox, the metrics and the history, so half of the shell would have gone too, and a gateway would still have needed a data folder.
- **Moving the key folder with the attestations,** which need its shares. But the folder also records votes and ended eras, which are the shell's business. Attestations only read the shares, and say which may be erased.
- **A type parameter in place of `dyn`.** It would spare the allocation, but put a parameter on every handler, and compile the routes in the node's crate again.

The tests of the routes stay in the node, since they run on a real inbox and report.

## Circles

`tests/import_cycles.py` used to check ten crates by name. So it would have missed these two, and any new circle in `client`, `sim` and `types`, which it left out because they had some.
It now reads every crate, and tolerates only the imports in [a list](../tests/import_cycles.txt). It fails if a line there is no longer needed.

We guessed that those three had a circle or two each, since the check prints only the first. In fact 68 imports had to go to leave none, by the best order of files that a search found.
Fourteen were due to a definition in the wrong file, such as the clock in `client.rs`, and we moved those. The other 54 take more than a move:

| crate | imports | why they are there |
|---|---|---|
| `types` | 13 | The formats refer to each other. A signature is made under a membership, whose amendments are signed. A genesis holds eras, which begin with signed headers. |
| `client` | 13 | `Client` and `Fleet` each hold the state of several files, which in turn add methods to them. |
| `sim` | 28 | `World` and the liars' `Kit` do the same. |

Moving only the methods to other files would satisfy the check, which cannot see a method call, and would untangle nothing.
