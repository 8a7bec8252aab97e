# After a rescue, a Rust submitter kept a number that was no longer its own

**Status:** fixed.  **Found by:** a review.

**How it showed.** A rescue replaced the batch that had registered a key, and the registrar added it again under another number. A running `Submitter` went on
signing with the old one, and every vote was refused. None was counted for another submitter, since the signature did not match.

**Cause.** It looked its number up once, and left rescues to the caller. [The Python client](python-keeps-a-replaced-name.md) does not.

**Fix.** If a rescue is known, a refusal that a wrong number would explain makes it look the key up again.

**Cost.** The first submissions are still refused, and the caller must sign them afresh. They are not signed again for it, since the receipts would then be for other
claims than it holds. After a rescue, a key that the genesis lacks makes a lookup at each such refusal.

**Test.** `a_submitter_whose_number_a_rescue_has_undone_looks_it_up_again`, in `crates/client/tests/hostile/eras.rs`.
