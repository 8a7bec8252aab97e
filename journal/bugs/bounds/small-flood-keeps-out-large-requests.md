# A stranger with no key kept out every request of over 8 submissions that came on a new connection

**Status:** fixed.  **Found by:** a review.

**How it showed.** One address sent a real validator 650 requests a second, about 100 KB, each with 8 items of junk and on a new connection. Meanwhile
an honest request of 8 submissions got its receipts in 30 ms, but one of 9 or 20 was refused as `busy`, seven times of seven. So its connection
never earned [credit](../../wasted-work.md), and stayed out for as long as the flood lasted.

**Cause.** The queue for the common fund always put the smaller request first. Addresses only broke ties.

**Fix.** Half of the refill now goes to a side fund, in whose queue the addresses [take turns](small-flood-keeps-out-a-shared-address.md).
A request waits in both queues. Putting the address first in the one queue would not do: a small request must still pass a flood of large ones
that comes through the same proxy.
With all of four real validators flooded, none of 96 submissions in requests of 12 got a receipt before the fix, and all did after it.

**Cost.** The limits on waste are as before. Small requests that share an address with a
flood of large ones can count on half of the refill, and no longer on all of it.
[A flood from many addresses](many-addresses-keep-out-large-requests.md) can still keep large requests out.

**Test.** `a_flood_of_small_requests_does_not_keep_out_a_larger_one_from_another_address`, in `crates/api/tests/rate_limit.rs`.
