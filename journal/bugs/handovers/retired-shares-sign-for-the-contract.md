# A quorum of retired shares can sign for the contract

**Status:** a limit of the fault model.  **Found by:** a review.

**How it shows.** Until its handover is posted, it can sign anything. Afterwards it can forge an unposted epoch of its own era.

**Cause.** The contract knows only what has been posted.

**Why it stays open.** It [sees a committee in office, or a late relay](../../what-cannot-be-known.md#readers).
A delay in which a rival handover could be shown would not say which of the two is real, so the thief could still stop the contract for good.
Asking for the validators' signatures too would not help against someone who has their key folders. And a contract has no operator to ask.

**What was tried, for after the handover.** That argument does not cover it: the handover's header commits to every batch before it. So in "Take a retired key's epochs only by a link from a posted batch",
a key that has handed over signs for no earlier epoch, and `postEarlier` takes such a batch by the headers between it and one that is posted. It works. On anvil, with headers of 610 bytes:

| epochs back | 1 | 10 | 25 | by signature |
|---|---|---|---|---|
| gas | 65,156 | 211,100 | 470,000 | 181,167 |

That is 17,000 gas for each epoch, so 5 million for an hour and 120 million for a day. We reverted it, for three reasons.

- A batch from a week before the nearest posted one could in practice never be posted. "…and old epochs stay open" fails, and anyone can bring that about by posting the handover first, as our own relay does.
- The era's last two epochs come after its handover, so their signatures must still be taken, and can still be forged.
- It helps no contract that is deployed.

The other way is for the new committee to attest the old era's batches, and for the contract to take only the newest key. It costs no more gas, and leaves nothing open, so it is the one to build with the next contract.
But every attestation that a user has saved would lapse at the next handover, and each committee would have to sign the whole past again, or sign on a stranger's demand. We have not built it.

**What to do.** Post each handover at once, and every batch that anyone will read. Honest validators erase their shares.

**Test.** "retired shares cannot name another successor before their handover is posted", in `contracts/test/posting.test.js`, is expected to fail.

**Expected failure.** "retired shares cannot forge an unposted epoch after their handover is posted" shows what is still open.
