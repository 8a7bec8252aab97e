# A header that was made up with a retired committee's keys crashed `registry apply`

**Status:** fixed.  **Found by:** a review.

**How it showed.** A client that has not heard of a handover still accepts the old committee's signatures. If a header with those named an amendment that
cannot be applied, or left no epoch open, the Rust client panicked as it read the registry. So did `registry apply` and `registry show`.

**Cause.** The client counted on an honest validator having checked whatever a quorum signs. A retired committee's keys may have leaked.

**Fix.** An amendment that cannot be applied is an error. A header with no open epoch does not verify.

**Cost.** None. No honest validator signs such a header.

**Test.** `a_signed_header_that_names_an_impossible_amendment_is_an_error_and_no_panic` and `so_is_one_that_leaves_no_epoch_open`, in
`crates/client/tests/hostile/eras.rs`.
