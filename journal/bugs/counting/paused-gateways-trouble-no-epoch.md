# The pause of every gateway troubled no epoch

**Status:** fixed.  **Found by:** an independent test of the core.

**How it showed.** All four gateways were paused from 1 to 6 s into an epoch. Twenty clients timed out at each of them. The epoch was calm, and signed one dissenter's hash, 1 of 1. Killing them for as long withheld it.

**Cause.** A silent gateway showed only that someone was kept waiting, which matters only in an epoch's last quarter. We had assumed that a vote which waits is not lost. A paused validator was never given that benefit.

**Fix.** When all of a validator's gateways have been silent for 1.5 s, while its own threads were serving, it shows `NoGateway`, as if they had stopped.

**And their death only strained it.** When all the gateways were killed early in an epoch and stayed down, 14 early dissenters won 14 of 14, against 34 who were kept out.
That is a clear lead, so only a stopped epoch withholds it. A validator that shows `NoGateway` now counts as taking no votes.

**Cost.** None in a healthy mesh. A crest that starves the validator's own threads does not count, since the reports may be waiting unread.

**Tests.** `the_silence_of_every_gateway_turns_callers_away_unless_we_are_too_busy_to_hear_them`, and the scripts `paused-gateways-trouble-no-epoch` and `dead-gateways-leave-early-votes-to-decide` in `tests/known`.
