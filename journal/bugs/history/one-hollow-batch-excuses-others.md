# One hollow batch at an honest peer let a liar have the entries of others given up

**Status:** fixed.  **Found by:** a review.

**How it showed.** After a rescue an honest peer had one batch hollow. A liar stripped all the others, and they were taken so.

**Cause.** The f + 1 validators that must have a batch hollow were counted for a whole piece of the hole.

**Fix.** They are counted for each header.

**Cost.** Each hollow batch is fetched f + 1 times.

**Test.** `one_hollow_batch_at_an_honest_peer_is_no_reason_to_give_up_the_entries_of_others`, in
`crates/protocol/src/follower/tests/holes.rs`.
