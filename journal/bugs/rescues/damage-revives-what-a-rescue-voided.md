# Damage to a disk brought back two things that a rescue had voided

**Status:** fixed.  **Found by:** a review.

**How it showed.**

1. An anchor log knew that a rescue had replaced its last batches, and withheld them. Its last batch was then cut off as damaged, and it served the others again.
2. A validator had [signed a rescue twice](signing-twice-turns-off-final-before.md), and its write-ahead log was then damaged. Its `final-before` file stayed at 2 while its batches reached 10.

**Cause.** Each was recognised by its exact bytes. The log's note named the hash of its last batch. The validator ignored its mark for an era that never began, but not
the copy of that mark which damage adds, and which says "forgotten".

**Fix.** The note names the replaced batches' era. The validator ignores the copy too, unless a handover has begun that era since.

**Test.** `nor_after_it_has_cut_off_the_last_of_them_as_damaged`, in `crates/anchor/tests/anchor_log/roll_calls.rs`, and `and_so_it_does_after_damage_to_its_write_ahead_log`, in
`crates/protocol/tests/eras/rescues.rs`.
