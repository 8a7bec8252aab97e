# One passing refusal delayed a crowd's outcomes by over an epoch

**Status:** fixed.  **Found by:** a review, and then shown on real processes.

**How it showed.** A validator was paused for 4 s in the middle of an epoch, and had the batch on time. Its clients got their outcomes 12 to 18 s after the cutoff.

**Cause.** The validator refused every request that waited for a statement as soon as it was once unsure of being current. With a bare quorum, one late heartbeat is enough for that.
A member of a crowd then struck that validator out, and waited for its turn to call another.

**Fix.** Those who are waiting are refused only if a second look, 1.5 s later, finds the same. That also helps older clients. And a member asks again on the open connection, after half to all of the
time between now and the cutoff. So it asks most often when the outcome is due, and ever more seldom in an outage.

**Cost.** A validator that really has fallen behind tells those who are waiting 1.5 s later.

**Tests.** `those_who_wait_are_refused_only_when_a_second_look_finds_the_validator_behind` and `a_passing_refusal_is_asked_again_on_the_open_connection`.
