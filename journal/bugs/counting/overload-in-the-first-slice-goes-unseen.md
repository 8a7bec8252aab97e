# Votes that are refused in an epoch's first slice trouble nothing

**Status:** fixed.  **Found by:** an independent test of the core.

**How it showed.** In a mesh with a lead of 16, a wave of patient requests filled every queue as an epoch began. At 0.25 s, 20 keys with the usual wait got `busy` from all four validators, and did not ask again.
The epoch was calm, and published one dissenter's hash as "1 of 1". When all that came a second later, the result was withheld. A wave that stated only the usual wait was noticed, since some of it was refused later too.

**The promise.** D105.

**Cause.** `Attendance::spoilt_by` ignores every sign in the first slice, as being of the last epoch's rush or sure to be given again. A refusal of a vote for the new epoch is neither.

**Fix.** While an epoch is young, a refusal is noted again for as long as this epoch's votes that were ahead of it still queue. The last epoch's rush has left the queue by then, so it is still no sign.

**Test.** `a_refusal_as_an_epoch_begins_is_still_a_sign_once_the_last_ones_rush_is_over`, and `tests/known/run overload-in-the-first-slice-goes-unseen`.
