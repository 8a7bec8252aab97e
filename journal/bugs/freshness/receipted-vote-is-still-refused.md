# A vote with a receipt was refused for good, if its packer had crashed

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** A vote got a receipt in the last epoch before its project retired, and its validator crashed. Sent again just after the cutoff, it got `retired` from all the others. The batch then counted it.

**Cause.** [The earlier fix](counted-vote-is-refused.md) let a repeat in, but needed the certificate from its lane's owner. Without that, or without the parcel, the next epoch's registry had the last word.

**Fix.** While an earlier open epoch's registry would judge a claim otherwise, the registry's refusal is `recovering`. Once that batch is final, the vote gets its receipt or a final refusal.

**Cost.** A late vote that a change has just disallowed is told so only when the last batch before the change is final.

**Test.** `a_vote_that_an_earlier_registry_may_yet_count_is_not_refused_for_good`, in `crates/protocol/tests/eras/refusals.rs`.
