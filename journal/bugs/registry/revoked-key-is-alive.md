# `registry apply` said that a key was revoked while it was alive

**Status:** fixed.  **Found by:** a review.

**How it showed.** A key was revoked, replaced and revoked again. With an anchor log that was behind, the last command
said that the registry already says all of that.

**Cause.** It planned against the first header that it got. The mesh refuses an amendment to an old registry, but nobody
refuses an empty plan.

**Fix.** An empty plan is believed only with the header of the last epoch that has ended. So are an error in the file
and a dry run, unless f + 1 validators vouch for an older one.

**Cost.** In an outage a file that changes nothing fails after 15 s.

**Test.** `a_key_is_revoked_or_the_command_fails_although_the_anchor_log_is_behind` and the next, in
`crates/tidemark/tests/operators/wrong_answers.rs`.
