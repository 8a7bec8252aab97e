# A proposed council could outgrow its limit once it had its coin

**Status:** fixed.  **Found by:** a review.

**How it showed.** A council just under 32 KiB would pass `amend propose`, and every `join` would then wait until it expired.

**Cause.** Its size was checked while its coin was still empty.

**Fix.** Whoever reads or writes a proposal counts the coin that is to come.

**Cost.** None.

**Test.** `a_council_is_refused_just_when_its_coin_would_make_it_too_large`.
