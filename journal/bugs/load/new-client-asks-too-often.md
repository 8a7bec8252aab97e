# In a lasting overload, a new client's first vote asks more often than it once did

**Status:** fixed.  **Found by:** a review of the tests.

**How it showed.** While validators signed proofs of a jam, a new client believed the first refusal. Its vote then came back fewer than 5 times on average,
and 10 at most. When [the proofs went](../../waiting-room.md), that test was given a client that already knew of the overload, so nothing bounded the mean for a new one.

A new client now needs f + 1 refusals in place of the proof. After those it asks **6.13** more times, on average over 200 seeds. The other two limits hold:
never more than 10, and one ask for each later request.

**Cause.** A proof also stopped the paid retries. They now run beside the comebacks, until the first request has spent the client's credit.

**What was considered.** A request with a comeback ahead of it could make no paid retry. But its second chance would then come half way to the cutoff, and not after 700 ms.
That would slow the receipts of every wave that fills the queues for a moment, to save a client a few asks once. We did not build it.

**What was tried.** `27e30aba` (`attempt/failover-timing`) keeps the first retry, and lengthens the later pauses in a busy mesh. With pauses that grow fourfold the mean is 5.43, and with eightfold the expected failure ends.
But in a passing overload a request then takes 1.21 to 1.22 asks, where 1.2 are allowed, probably because credit is left over for later requests. So the limit would only move to another test.

**Fix.** [The budget is gone](../../one-rule.md), so only the comebacks are left.

**Test.** `in_a_lasting_overload_a_new_client_comes_back_no_more_often`, in `crates/client/src/failover/tests/liars.rs`.
