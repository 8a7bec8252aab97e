# The anchor log can hide a rescue, or show one that was called off

**Status:** fixed, for a reader who reaches over f of the rescue's signers.  **Found by:** a review.

**How it shows.** A reader then believes a replaced batch, or calls a good one replaced.

**Cause.** The log decides whether a signed rescue happens. Until the rescued mesh has made a batch, nobody else can show that it did. We also thought that nobody can ever show that it did not.

**What was tried.** On the branch `attempt/doubt-every-log` (`00a02638`), the Rust client and `verify` say "cannot tell" until some server shows a batch of the rescued mesh.
The good batch was no longer called replaced, but it was still refused, as it must be. And after a real rescue, a reader whose honest log proved it got "cannot tell" as well:
`a_new_client_is_not_fooled_by_validators_that_keep_quiet_about_a_rescue` failed. Looking for that proof on every read would mend the test, but there is none until the rescued mesh has started.
Those may be hours, in which the released manual has `verify` say `REPLACED` (D73), so that a submitter knows to send again. We would lose that in every real rescue, to change one refusal's
wording when the log lies. Such a log can also make its lie true, by showing the same rescue to the validators.

**Fix.** A reader believes a header only once it is [settled](../../readers-and-rescues.md), by its attestation or a later header, and a rescue replaces no such batch. So it no longer matters whether the reader hears of the rescue. That page has the cost.

**Fix for showing.** We first chose to keep `REPLACED`, and that was wrong: it told callers to undo good batches on one server's word. The attempt's rule now holds for every log.
`verify`, `check_promise`, reads and followers say "cannot tell" (`MaybeReplaced`) until they have verified a header that was signed after the rescue. A read that fails so looks for that header once, which mends the test above.
TypeScript's follower says `replaced` only with such a batch in hand.

**Cost.** Between a real rescue and its first batch, `verify` exits with 3 and not 1. Nobody could send a vote again in that time, since the mesh gives no receipts.

**Fix for refusing.** A client that had been shown such a rescue still refused every later batch and receipt, until it was opened anew with an honest log. A settled header does not refute
a rescue, since a real last resort looks the same. But its signers can: an honest one signs no rescue that replaces a batch which it holds, and takes no part in the old era afterwards unless the rescue is called off.
So when a check fails while the last rescue is unproved, the client asks those signers for their latest headers. One that was signed after the rescue proves it, and so does the log's.
If instead over f of them give one that it would replace, the client forgets the rescue, checks again, and from then on wants proof from the log too. Rust, and so Python and the command, and TypeScript all do this.

We first meant to ask any f + 1 validators. But the f who did not sign and the f liars among those who did may all give replaced batches after a real rescue.
And we first let any such batch refute it. Python's `test_a_new_client_is_not_fooled_by_validators_that_keep_quiet_about_a_rescue` then failed, and rightly: even an ordinary rescue may lose one last batch, or a last run of gaps,
and an honest signer that is started out of the log's reach can be given that. So only a later batch counts, which costs a misled reader one epoch at most.
We also thought of holding every rescue back until it is proved. But a rescue that undoes a handover must be believed first, or the client cannot find the validators who have the proof.

**Cost.** In a network that has had a rescue, a new client's first failed check waits for one more request, unless it has verified a header by then.

**What is left.** A reader that reaches at most f signers, because they have left or it began from one URL, still cannot tell. It sees what it would after a real rescue.
An offline check takes the handovers that it is given for true, and says `replaced` by those. So does a check against a client's `genesis` or `network`.

**Test.** `the_log_cannot_hide_a_rescue`, `the_log_cannot_show_a_rescue_that_was_called_off` and the two after it, in `crates/client/tests/hostile/unknowable.rs`, and "nor from the anchor log, once over f of its signers go on without it" in TypeScript.
`nothing_is_called_replaced_until_a_batch_proves_the_logs_rescue` shows the verdicts.
