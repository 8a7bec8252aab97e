# A validator's name could hold line breaks and escape codes

**Status:** fixed.  **Found by:** a review.

**How it showed.** Only the ceremony kept the documented rule for names. `init` refused control characters in an edited genesis, but not Unicode's own line breaks, and an amendment could name a newcomer anything.
`status`, `verify` and `rescue` then printed the name as it was.

**Fix.** There is one rule, `Member::is_name`. `init` applies it to a new network, and validators to each newcomer. Those commands escape the names that they print.

**Why not when a genesis is parsed.** A genesis can never be corrected, since its hash is the network's identity. Refusing it there would lock a running network out of its own data.

**Cost.** None for a network that a ceremony founded.

**Test.** `a_newcomer_needs_a_plain_name_and_any_other_is_shown_escaped`.
