# Liars' forks can cost each validator 190 MB and 6 s once a day

**Status:** open.  **Found by:** a review.

**How it shows.** [By arithmetic](../../fill-grace-lead.md). We have not run it at that size, or tried a fix.

**Cause.** Each of 8 liars can fork its lane differently for each honest validator, before it is barred for a day.

**Test.** None is expected to fail.
