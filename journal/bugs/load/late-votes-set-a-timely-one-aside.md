# A submitter's late votes put its timely one last, and hid its loss

**Status:** fixed.  **Found by:** reading the code.

**How it would show.** A key sends nine late votes and then a timely one, which waits in vain behind a full window. The validator shows no sign of strain, although it has turned away that key's only vote of the epoch.

**Cause.** A submitter's first five submissions in a lane go before everyone's later ones, and only those can be a sign. Late votes counted among the five.

**Fix.** [They are counted apart](../../late-votes.md).

**Test.** `a_timely_vote_is_ordinary_however_many_late_ones_its_submitter_has_had`, in `crates/protocol/src/epoch/tests/late.rs`.
