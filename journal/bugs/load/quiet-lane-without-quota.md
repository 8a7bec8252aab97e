# An idle mesh sat on a burst whose submitters had used their quotas

**Status:** fixed.  **Found by:** a review of [an earlier fix](quiet-lane-sits-on-votes.md).

**How it showed.** In a scripted lane, 80 keys sent their whole quotas 1.9 s before the cutoff. The second half got no receipt before it.

**Cause.** Peers were waiting to be shown a certificate. The earlier fix packed a bundle again to carry it, and no submitter had the quota for that.

**Fix.** The owner sends the certificate by itself, in the message with which it lends one. A peer that is holding that lane back checks it, and measures the tail from there.
No bundle is packed twice any more. *Wrong guess:* that this needed a new format. How much of a tail to accept is each validator's own choice, and an older program ignores the message.

**Cost.** While a lane is held up, each peer is sent about 1 KB at each beat.

**Tests.** `so_does_one_whose_submitters_have_all_used_their_quotas` and `a_tail_that_we_hold_back_is_acked_once_a_genuine_certificate_comes_by_itself`, in `crates/protocol/src/epoch/tests/leftovers.rs`.
