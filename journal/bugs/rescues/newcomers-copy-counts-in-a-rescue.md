# A rescue during a change of committee counted a copy that could never be listed

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** Three of four disks were lost just before a new committee took over. The good disk signed after them, and then only
newcomers did. `rescue submit` took the files. The anchor log lost its parcels, the good disk started late, and 65 receipts were broken.

**Cause.** `rescue submit` asks that [another signer has a copy](last-signers-parcels.md) of what each has left. A signer copies every
reopened epoch, and its file named all those copies. But a newcomer has no seat in the old committee's epochs, so it never lists their parcels.

**Fix.** A signer's file names only its copies of the epochs in which it has a seat. The refusal asks for an operator of the same committee.

**Cost.** During a change of committee, an operator of each committee may have to sign twice.

**Test.** `and_although_only_a_newcomer_signed_after_it`, in `crates/tidemark/tests/disks/rescue.rs`.
