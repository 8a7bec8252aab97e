# A fleet called a vote too late when it could not learn its fate

**Status:** fixed.  **Found by:** a review.

**How it showed.** A fleet restarted after the late window, and no validator proved what had become of a vote. It reported `too_late`, although the vote had counted.

**Cause.** [The first fix](counted-vote-is-reported-too-late.md) took a failed read for proof of absence. It also asked only about resumed votes, and not about a line that was given again.

**Fix.** A vote that may have been sent before is too late only if it is proved absent. Otherwise the error says that its fate is not known, and the next run asks again.
If the servers have deleted that epoch, it is reported once, and giving the line again asks again.

**Cost.** A vote is reported by every run for as long as the validators answer `unknown`.

**Tests.** `crates/client/tests/many_keys/fates.rs`.
