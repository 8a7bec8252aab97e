# A new disk can take over five short epochs to pass `/readyz`

**Status:** open.  **Found by:** the outside checker, once it allowed five epochs and not six.

**How it shows.** In the scene `far-behind`, with `--waves --seed 31902` at `81a12840`, a pruning validator and the anchor log lose their disks together.
The validator took 7.9 s to recover, where five epochs are 7.5 s. Twenty-nine other scenes shared the machine.

**Cause.** Not found. We suspect its wait for the old headers and results, without which it does not count as recovered.

**Test.** Only that scene, which `tests/run` does not play.
