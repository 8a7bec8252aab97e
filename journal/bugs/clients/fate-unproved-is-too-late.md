# A fleet called a vote too late when it could not learn its fate

**Status:** fixed.  **Found by:** a review.

**How it showed.** A fleet restarted after the late window, and no validator proved what had become of a vote. It reported `too_late`, although the vote had counted.

**Cause.** [The first fix](counted-vote-is-reported-too-late.md) took a failed read for proof of absence. It also asked only about resumed votes, and not about a line that was given again.

**Fix.** A vote that may have been sent before is too late only if it is proved absent. Otherwise the error says that its fate is not known, and the next run asks again.
If the servers have deleted that epoch, or lost its entries, it is reported once, and giving the line again asks again.

**What we got wrong at first.** A tester on real processes broke `d9c7e2f7` twice. After a rescue had lost the entries, every later run reported the vote again, and exited with 1.
And it doubted only `too_late`, so a counted vote still failed if its key had since been revoked or replaced.

**Cost.** A read for each vote that is refused for good after an earlier try.

**Tests.** `crates/client/tests/many_keys/fates.rs`.
