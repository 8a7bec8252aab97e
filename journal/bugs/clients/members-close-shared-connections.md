# Members of a crowd that shared a client closed each other's connections

**Status:** fixed, before its release.  **Found by:** a run of `tests/overload.py`.

**How it showed.** After three times the capacity, with 55,000 keys, the next two epochs counted 26% and 65%, and in another run 45% and 94%. Before the crowd's new rule they counted 96% and 99%.

**Cause.** A member closed its last validator's connection whenever it settled at another. Submitters that share one client each have an order of their own, so nearly every vote closed a connection and made a call.

**Fix.** A client that has served two members keeps connections as it does outside a crowd.

These ran side by side, once each, on a busy machine:

| | counted in the three epochs after the overload |
|---|---|
| before the crowd's new rule | 56%, 93%, 99% |
| **with this fix** | 78%, 98%, 99% |
| and a vote that has missed its cutoff waits only 2 s in a queue | 86%, 99%, 99% |
| and it gives up at its cutoff after any `busy` | 88%, 99%, 99% |

The first row's build had given 96%, 99% and 99% on an idle machine, so the last two rows are within the noise, and we kept neither. On a machine that was busier still, the fixed build counted 23%, 30% and 55%, with no control beside it.

**Test.** `members_that_share_a_client_do_not_close_each_others_connections` made ten calls for ten votes before the fix.
