# What liars can make us do

## The problem

A review that read the code halted the mesh in three ways and slowed every epoch in four more ([early.md](bugs/early.md)). None
touched the agreement's logic. Each used work that nobody paid for, a bad message that muted its sender for only some kinds
of message, or a wait that a liar could extend. We cured each habit in one place: [docs/protocol.md](../docs/protocol.md),
section 8. Three fetchers, two backoffs and four kinds of muting went.

## Choices

**Suspects are the last f peers to keep us waiting.** We first meant to count misses and let the counts decay. That needs a rate
of decay, which a patient liar reads and waits out. And under overload every peer misses, so all would be distrusted, and clients
that send to nine validators would get nine copies packed. A list of at most f has neither fault. Its weakness is that honest
misses push liars off it, and each then costs one timeout more.

**A message over the allowance is dropped, not delayed.** Delay would lose nothing, but it needs the shell's help, and the protocol
must survive loss anyway.

**Packing is on the beat alone.** The attack that filled honest lanes needed a parcel for each bad certificate. Muting stops that
liar. Packing once a beat stops every attack of the kind.

## Gluts at the cutoff

With the known attacks cured, the simulator found a worse one. Each liar hands one honest validator a whole lead, 12,500 valid
submissions, just before the cutoff, and then is silent. All 17 honest digests are needed, so 16 validators fetch 11 MB each through one
200 Mbit/s uplink. Nothing is provably wrong, so it can be repeated for ever. Simulated lags, in ms:

| rule for a lane's uncertified tail | to one victim, 0.5 s before | 2.5 s before | after earning a share |
|---|---|---|---|
| the whole lead | 7,700 | | |
| a floor, a share by volume, and more while time is left; penalty from the digests (`3ca82bc`) | 1,370 | 2,700, growing to 29,000 | 5,500 |
| a floor and a share of the rated load; more if a quorum has stored it; penalty from pulls (kept) | 1,020 | 841 | 1,000, and 1,754 once |

Our wrong guess was that time makes a long tail harmless. It does not, because all who fetch it share one uplink, and that validator's
acks wait behind the answers. What makes it harmless is that others have it already.

A penalty for any lane that we had to pull would have been simpler. But at 2% loss each validator in turn pulls the busiest
lane's last parcels, and after a few epochs more than f would have been holding it back. So the penalty needs more than f
validators to have lacked the same parcels.

We also tried letting every lane have up to three times its share while more than f lanes have long tails, since liars alone cannot
fake a rush. We have no clean measurement of a gain, so it was not kept.

## Long tails near the cutoff

In an epoch's last sixth, a quorum's word that it had stored a tail used to count for nothing. A review showed that five submissions from
each of 400 keys then stall every quiet lane (`swamp-thinly`), and proposed to drop that exception. But liars can say that they have stored
each other's gluts, so that nine honest validators accept them and the other eight must fetch them (`confirmed-glut`). These are simulated
runs of 3 to 8 epochs under a light load, in ms. The last column is the worst of the timings and audiences that we tried.

| near the cutoff, a tail that a quorum has stored is accepted | `swamp-thinly`: receipt p99 | `confirmed-glut`: median lag |
|---|---|---|
| never | 2,157 | 650 |
| always | 509 | 4,444 |
| up to 4,096 submissions | | 1,653 |
| up to half a lead, or a fifth if eight lack it, with early heartbeats | 328 | 1,835 |
| up to half a lead, divided by one more than the number that lack it, with early heartbeats (kept) | 431 | 1,034 |

With the rule that we kept, what all the peers together must fetch is less than if a lane sent its shortest tail to one validator. The early
heartbeats save the wait of up to 250 ms for the next regular one, without which the receipts missed their target.

**It does not cure liars who also hold the keys.** Eight liars that say they lack an honest lane's tail look just like eight honest validators that
lack a liar's. So `worst-with-keys` still misses the targets: a receipt p99 of 1,570 ms under a light load and of 533 under `quarry`, though
nobody who sent in good time was late. The looser rule above missed them too. So does a stranger with 2,000 keys, at 1,792 ms, down from 3,131.
Only the lane's owner could do better, by choosing whose submissions go first. Cutting the tail into smaller parcels gained nothing.

*Wrong guess: a pull on one peer's word is never of use.* Without it, `earned-glut` was found out an epoch later. It is now made only after we seal.

## What is left

- A lane that carried nothing and is suddenly given thousands waits for a round of heartbeats before they are acked. In the last sixth
  of an epoch, what is beyond the limit above may be late.
- We blamed the shares for the `cutoff` workload's late votes. That was wrong: see [rushes.md](rushes.md).
- A liar that forks its lane escapes the rule for tails. It is barred for it, so it can do that only rarely.
- The median under `worst` has little room. Each liar gets one turn as a silent favourite, and those turns fall in the first 25 epochs.
  Merely sealing a digest after a step's sending, and not before, moved that run's median from 1,163 ms to 1,289.
- Liars that have their lanes certified at a high rate, all through an epoch, are load that nothing tells from honest load.
