# Time to compute

## The problem

A vote went to the epoch in which its block was made. Ethereum's blocks fall 11 s into an epoch that starts on a whole minute, as our guide's did. That left one second
to see the block, compute and send, so every vote was late. Powerloom's network, which closed in 2026, allowed 45 s.

## What we do

The genesis states `compute_ms`. A vote goes to the epoch that is in progress that long after its block's time. The client holds a vote that is ready sooner.
Validators do nothing new, since they never see a block's time.

| where the time could be stated | why not |
|---|---|
| in each client's settings | Snapshotters that differ would vote on different blocks in one epoch. |
| in `mesh.json` | A released client would ignore it, and vote in another epoch. |
| **in the genesis's limits** (kept) | A released client cannot read such a genesis, or computes another hash, so no validator takes its votes. Without a time, every hash is as it was. |

Validators could have taken early votes themselves. They would then have held minutes of votes that no quorum has acknowledged, with no receipt to give for them.

[Holding votes](holding-votes.md) has the rule. Held votes must not all leave in the epoch's first instant. Each Rust or Python process draws one moment in the epoch's first third, so that a fleet's requests are still merged.
TypeScript draws one for each vote.

There is no default: [a founding must state the time](bugs/clients/default-founding-makes-every-vote-late.md). The guide gives 45 s, and `tidemark genesis` and a proposal's terms say so when there is none.

## Changing it is not built

An amendment could change the limit, but is refused. A client that had not heard of the change would go on voting, in an epoch that is now another block's, and that vote would count.
Released clients would do the same. A sound change needs three things:

- The new time applies by the block's time, from some minutes after the new era begins. When it shrinks, some blocks get no epoch.
- Each request states the newest era that its client knew when it chose the epoch, and validators and gateways refuse an older one.
- A fleet stores that era with each vote, or the block's time in place of the epoch.
