# Two validators do not connect if each has a wrong line for the other under `[peers]`

**Status:** not a bug.  **Found by:** a review of an earlier fix.

**How it showed.** Both reach the rest, but not each other, although [a third could tell them](both-addresses-wrong.md) where to call.

**Why it stays.** The guide promises a link if either line is right, and that a line decides where calls go. Operators may set both to keep a link on a network of their choice, or to cut it.
A validator cannot tell that from two mistakes. Its status shows the peer as unreachable, and either operator can mend it alone.

**Test.** `addresses_that_both_operators_have_set_are_kept_to_although_they_are_wrong`, in `crates/node/src/peers/tests.rs`.
