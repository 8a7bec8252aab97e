# Short answers end the search for a signed copy of an amendment

**Status:** open.  **Found by:** a review.

**How it showed.** An observer lacks seven amendments, and a liar gives it one at a time. It keeps the last although that has no signature, and no other server has had
time to answer. The hash proves the contents, so no answer is wrong. But that process cannot refill an emptied anchor log with the amendment.

**Cause.** A process takes an unsigned copy once it has asked every server. `amendment_rounds` counts every request towards that, even those that brought a signed
amendment, and each of those makes the next request due at once.

**What was tried.** Nothing yet. The likely cure is to reset the count in `Seats::on_amendments` when a new amendment is rightly signed. An unsigned one must not
reset it, or a history of unsigned copies would wait for every server at each answer.

**Test.** `a_liar_that_gives_one_amendment_at_a_time_cannot_pass_off_an_unsigned_one`, in `crates/protocol/tests/eras/histories.rs`, is expected to fail.
