# A rescue or a restore during an unfinished upgrade stopped the mesh, or made second batches

**Status:** fixed.  **Found by:** an independent test of the operator's tools.

**How it showed.** In three ways, each with the new release installed and the old one still on record.

- Restored copies rightly waited. That brought no batch, so they gave the old program its turn, which signed second batches for five anchored epochs.
- After a rescue the good disks found no quorum yet, and went back to a program that could not read the rescue. It exited, and advised an empty folder.
- Before the switch, a rescue was signed and taken for good. The good disks then ran the old program, and the lost ones had no copy of it, and did not start.

**Cause.** Neither the stamps nor `rescue sign` had anything to do with the choice of program.

**Fix.** A start judges its folders before it hands over, and leaves its finding in the write-ahead log, in a form that the old program heeds.
Signing a rescue makes the signing program the validator's for good. `rescue submit` refuses files from different releases, whose signers could not talk to each other.
Nor do `rescue sign` and `init` raise a folder's label any more before they refuse.

**Cost.** A rescue completes an upgrade early, with no way back, and all must sign with one release.

**Test.** `crates/tidemark/tests/upgrades/disasters.rs`.
