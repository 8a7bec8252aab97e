# A liar can break its own receipt in a rescue, if the one disk that kept it signs but does not start

**Status:** open.  **Found by:** a review.

**How it showed.** A validator gave a receipt, and all disks but one were then lost. It gave the anchor log another parcel for the same
place in its lane. The good disk signed the rescue, and did not start with the rest. The receipt was broken.

**Cause.** The log keeps one branch of each lane, the first that it is given, and nothing shows which branch has the receipt.

**What was tried.** Keeping several branches does not help by itself, since the log takes parcels from anyone, and the liar can fill
any number of places. Each offer would have to be signed by its keeper, and validators would have to check and list every keeper's branch.
That is not built. `rescue sign` now notices that the log keeps another branch, and tells its operator to start with the others.

**Cost.** The good disk must start with the rest, or within `late_window` epochs to have the submission listed as late.

**Test.** `and_although_the_lanes_owner_gave_the_log_a_rival_first`, in `crates/tidemark/tests/disks/rescue.rs`, is expected to fail.
