# A flood from many addresses can keep out large requests that come on new connections

**Status:** open.  **Found by:** a review.

**How it showed.** In a test of the fund alone, one address keeps small requests of junk waiting, and 199 others each keep one of 64 items waiting.
A larger request on a connection that has no [credit](../../wasted-work.md) is then refused as `busy`. Requests of up to 8 submissions pass, and earn credit.

**Cause.** The small requests are ahead of it in one queue. In the other, each of those addresses gets the same share as the honest one, which is then too little
to be lent before a request gives up. By arithmetic, a few dozen addresses are enough against the largest requests.

**What was tried.** [The second queue](small-flood-keeps-out-large-requests.md) stops a flood from one address. No order of a queue can stop this one,
since a stranger's first request looks like anyone's. A validator or a client could start with the first 8 submissions of a request that has waited in
vain. We have not built that. In the validator, it would let a flood of large forgeries into the place that small honest requests now have to themselves.
By arithmetic it would only raise the bar: that place serves about 300 requests a second, so a few hundred addresses would still fill it.

**Test.** `nor_does_a_flood_from_two_hundred_addresses`, in `crates/api/tests/rate_limit.rs`.
