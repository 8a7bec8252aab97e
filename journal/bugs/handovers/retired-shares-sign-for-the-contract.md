# A quorum of retired shares can sign for the contract

**Status:** a limit of the fault model.  **Found by:** a review.

**How it shows.** Until its handover is posted, it can sign anything. Afterwards it can forge an unposted epoch of its own era.

**Cause.** The contract knows only what has been posted.

**Why it stays open.** It [sees a committee in office, or a late relay](../../what-cannot-be-known.md#readers).
A delay in which a rival handover could be shown would not say which of the two is real, so the thief could still stop the contract for good.
Asking for the validators' signatures too would not help against someone who has their key folders. And a contract has no operator to ask.

**What to do.** Post each handover at once, and every batch that anyone will read. Honest validators erase their shares.

**Test.** "retired shares cannot name another successor before their handover is posted", in `contracts/test/posting.test.js`, is expected to fail.
