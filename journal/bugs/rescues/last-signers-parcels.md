# A rescue broke a receipt that its last signer had kept, if the anchor log lost its disk before the mesh started

**Status:** fixed.  **Found by:** a review.

**How it showed.** The operator of the one good disk signed after the rest, against the guide's advice. The log took the rescue, and then lost
its parcels. The others started without that disk, and its receipt was broken.

**Cause.** Each signer [copies what the earlier ones have left](emptied-log-loses-signers-parcels.md) with the log. So nobody copied the last.
Nor did anyone copy what the log lost between two signatures.

**Fix.** A signer's file now names the last parcels that it left, and those that it holds. `rescue submit` refuses while some are on no other
signer's disk, and asks for another operator to sign again. Validators cannot simply wait for the parcels, since a liar may sign and never start.

**Cost.** If a good disk signs last, others sign twice. At first one copy was all that was asked for, which was
[not enough](one-copy-is-not-enough-in-a-rescue.md). With the guide's order, every lost disk that signs has a copy.

**Test.** `and_although_that_disk_was_the_last_to_sign`, in `crates/tidemark/tests/disks/rescue.rs`.
