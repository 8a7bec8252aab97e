# The anchor log can hide a rescue, or show one that was called off

**Status:** hiding is fixed, and showing is open.  **Found by:** a review.

**How it shows.** A reader then believes a replaced batch, or calls a good one replaced.

**Cause.** The log decides whether a signed rescue happens. Until the rescued mesh has made a batch, nobody else can show that it did, and nobody can ever show that it did not.

**What was tried.** On the branch `attempt/doubt-every-log` (`00a02638`), the Rust client and `verify` say "cannot tell" until some server shows a batch of the rescued mesh.
The good batch was no longer called replaced, but it was still refused, as it must be. And after a real rescue, a reader whose honest log proved it got "cannot tell" as well:
`a_new_client_is_not_fooled_by_validators_that_keep_quiet_about_a_rescue` failed. Looking for that proof on every read would mend the test, but there is none until the rescued mesh has started.
Those may be hours, in which the released manual has `verify` say `REPLACED` (D73), so that a submitter knows to send again. We would lose that in every real rescue, to change one refusal's
wording when the log lies. Such a log can also make its lie true, by showing the same rescue to the validators.

**Fix.** A reader believes a header only once it is [settled](../../readers-and-rescues.md), by its attestation or a later header, and a rescue replaces no such batch. So it no longer matters whether the reader hears of the rescue. That page has the cost.

**What stays open.** A log that shows a rescue which a quorum signed and then called off still has good batches refused, and called replaced. A settled header does not refute it, since a real last resort looks the same. Reach the log over TLS.

**Test.** `the_log_cannot_hide_a_rescue` passes, and `the_log_cannot_show_a_rescue_that_was_called_off` is expected to fail, in `crates/client/tests/hostile/unknowable.rs`.
