# A relay whose delay outlasted its window posted only handovers

**Status:** fixed.  **Found by:** a review.

**How it showed.** With `--delay` at or over `--catch-up`, it ran and said nothing.

**Cause.** Each batch left the window before it was due.

**Fix.** It refuses those settings at its start.

**Cost.** None.

**Test.** "it refuses a delay after which no batch would be recent enough", in `contracts/test/relay.test.js`.
