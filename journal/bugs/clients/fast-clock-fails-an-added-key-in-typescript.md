# A fast clock fails an added key's votes in TypeScript

**Status:** fixed.  **Found by:** an independent test of gateways, voting clients and orders.

**How it showed.** A TypeScript worker's clock was a minute fast, and an amendment had brought its key in. It failed with "No server proved the latest batch", before the vote's epoch. The command and a fleet got receipts.

**Cause.** `prepare`, in `submitter.ts`, looks the key up in the batch that its own clock says is the latest. That batch does not exist yet, and the look-up is not tried again.

**Fix.** [One rule for wrong clocks](../../holding-votes.md#a-fast-clock). The look-up is tried again, and needs only a batch that has opened the vote's epoch.

**A wrong guess.** The first fix chose that epoch once, before any validator had told the time. The look-up then waited out its 30 s, and the vote was late. Each reply is now judged by the time that is known then.

**Tests.** "A fast clock, and a name that was added" and "a fast clock, and servers that return", in `tests/known/clients-vote-alike.py`.
