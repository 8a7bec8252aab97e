# The TypeScript client stayed with a liar that made every vote late

**Status:** fixed.  **Found by:** a review.

**How it showed.** One validator answered a timely vote at once, with a receipt for the next epoch. The client took it, and asked that validator first ever after.

**Cause.** Any valid receipt ended the search.

**Fix.** Before the cutoff, such a receipt is kept in reserve while others are asked, until f + 1 have given one. Its validator is not preferred.

**Cost.** Up to 2 s more for a vote that really is late by the validators' clocks.

**Tests.** `if %i validators put a timely vote off` in `clients/typescript/test/submitting.test.ts`.
