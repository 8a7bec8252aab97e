# The anchor log kept an amendment with too few signatures

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** The registrar went from the key A to two of A, B and C. As the next amendment was applied, a stranger
offered the log a copy with only A's signature. The log served that for good. No result changed.

**Cause.** [An earlier fix](stranger-rewrites-amendments.md) accepted the registrar of any era, and never replaced a
copy. Validators and observers checked fetched copies in the same way.

**Fix.** Each handover's header names the last amendment before it, so an amendment's number shows which registrar was
in office. Only that one counts. The log also asks for a whole copy of any that it holds stripped.

**What was weighed.** Preferring the latest registrar's copy would let a new registrar put its name to its predecessor's
amendments.

**Cost.** The log checks each amendment's signatures once after a start.

**Test.** `only_the_registrar_that_was_in_office_can_sign_a_copy`, in `crates/protocol/src/amendments/unsigned.rs`, and
`a_stored_copy_that_lacks_signatures_is_replaced_with_a_whole_one`.
