# A flood from many addresses could keep out large requests that come on new connections

**Status:** fixed.  **Found by:** a review.

**How it showed.** In a test of the fund alone, one address keeps small requests of junk waiting, and 199 others each keep one of 64 items waiting.
A larger request on a connection that has no [credit](../../wasted-work.md) is then refused as `busy`. Requests of up to 8 submissions pass, and earn credit.

**Cause.** The small requests are ahead of it in one queue. In the other, each of those addresses gets the same share as the honest one, which is then too little
to be lent before a request gives up. By arithmetic, a few dozen addresses are enough against the largest requests.

**Fix.** [The second queue](small-flood-keeps-out-large-requests.md) remembers what each address has borrowed from it and not returned, and lends first to the one that owes least. So an address gets ahead of an honest one only once.
To stay ahead, a flood must waste the queue's whole refill from new addresses, which by arithmetic takes 9 to 300 of them each second, where a few dozen in all were enough. The table is cleared when it has 65,536.
A refusal of an address that owes something is no sign of strain.

| another way | why not |
|---|---|
| check a large request's first 8 submissions, and let those earn its credit | Large forgeries would then compete for the place of small honest requests, and a few hundred addresses would fill that. |
| count refusals against an address too | An honest client that asks again would fall further behind each time. |

*Wrong guess:* that no order of a queue could help, since a stranger's first request looks like anyone's. Its second does not.

**Cost.** Nothing for a request that is not held. The table takes up to 4 MB.

**What is left.** A flood has its effect until each of its addresses has had one loan, which took 5 s in the test. Whoever has over 65,536 addresses, or networks of IPv6, can go round them.

**Tests.** `nor_does_a_flood_from_two_hundred_addresses` and `two_thousand_addresses_keep_out_no_newcomer_once_each_has_wasted_a_loan`, in `crates/api/tests/rate_limit.rs`.

**Expected failure.** `nor_does_a_flood_that_never_uses_an_address_twice` shows what is still open.
