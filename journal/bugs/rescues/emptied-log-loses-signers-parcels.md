# A rescue broke a receipt that a signer had kept, if the anchor log lost its disk before the mesh started

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** All four operators signed, and the log took the rescue. It then lost its folder, and the one good disk started
some epochs after the rest. A receipt whose parcel was on that disk was broken.

**Cause.** The log had the only other copy of the parcel. A validator that got nothing from it, because it was empty or down, went on without.

**Fix.** `rescue sign` now also copies what earlier signers have left with the log into its own data folder. The guide already has those
with good disks sign first, so every lost disk then has the parcels too.

**Cost.** Signing takes a little longer. That left out [the parcels of the last to sign](last-signers-parcels.md).

**Test.** `and_although_the_anchor_log_then_loses_its_copy`, in `crates/tidemark/tests/disks/rescue.rs`.
