# Overdue votes and void epochs

[Troubled epochs](troubled-epochs.md) have since replaced attendance, void epochs and their switch. The rule for overdue votes stands. [A wider schedule](open-epochs.md#slow-agreements-a-schedule-that-widens) has replaced most of the looking ahead.

## The problem

Only three epochs are open at a time. When a quorum returns from an outage, the stalled batches open epochs that have already ended, each for a few
milliseconds. Whoever arrived in those counted as timely. A hash that was signed 24 s after its cutoff was anchored as "backed by 1 of 1",
and 20 timely votes were listed as late. That took no faulty validator: a plain outage of 70 s gave 141 such results by accident.

The same cause could starve a mesh for good. Once an agreement takes as long as all the open epochs together, every epoch opens after its end.

## What we do

- **An overdue vote,** which arrives over 1 s after its cutoff, is never packed in its own epoch. That is not enough, since a liar's lane would then decide every project.
- **Each digest says whether its owner attended the epoch,** which means that it could take votes for a quarter of it. Time counts only up to the last ping that a quorum has echoed,
  since a silence takes 1.5 s to notice. It writes the answer down (`epoch/attendance.rs`).
- **An epoch is void** unless f + 1 agreed digests say so. Its batch lists every claim as late, and has no results.
- **When agreements are usually slow,** digests ask for an epoch that lies one and a half agreements ahead, and 60 s at most (`validator/foresight.rs`).

| option | why not |
|---|---|
| Judge by the digests' clocks | Digests that were sealed during the outage have old clocks. |
| Count a parcel only if f + 1 digests held it soon after the cutoff | It would stop a liar's backdated parcel in a healthy epoch too. But liars could then keep a timely vote with a receipt from counting. |
| Make a void epoch a gap | Its parcels may have receipts, which must be honoured. |

None of those was built.

## How a running network switches

A digest says "missed" by a hint about validator 255, which the earlier release stores and ignores. That release would compute a batch with results from the same digests.
A validator is *on trial* while its upgrade can be taken back to it, and says so in its heartbeats. **Nobody says "missed" until a quorum has said that it is not on trial** (`validator/switch.rs`).
A void epoch needs an honest digest that says "missed". By then at most f honest validators can go back, so the earlier release gets no quorum for those digests.

The first design is the commit "Give no result for an epoch in which honest voters could not vote". There a validator said "missed" as soon as its own upgrade was complete, and one on trial
completed its own before it signed a void batch. **That was unsafe,** by reading. One settled validator and f liars make a void set. The other honest ones go back, and sign it with results,
while the liars keep their own signatures to themselves. They come forward again, and sign it as void. That is two final batches for one epoch. The second design is also smaller.

A starting epoch in the header would break released readers. A new version in the council needs an amendment, so the bug would stay until operators signed one.

With real processes, we took four validators of `20459948` through an upgrade that went back, and then through one that completed. Every vote that we sent outside the pause counted.
A later outage gave a void epoch, whose receipt the released `verify` called kept and late.

## What it gains

These are scripted runs (`protocol/tests/counting`), with one vote in the middle of each epoch. The figures are the epochs in which it counted.

| | without looking ahead | with it |
|---|---|---|
| every agreement ends 15 s after its cutoff | 17 of 17 | 17 of 17 |
| one agreement stalls for a minute | 12 of 15 | 12 of 15 |
| every agreement ends 45 s after its cutoff | 0 of 30 | 14 of 30 |
| epochs of 200 ms, 2 of 7 validators down, links of 100 ms | 0 of 200 | 90 of 200 |
| agreements of 14 s or more, forced to run one after another | none after the ninth | about two fifths, with up to 17 lost in a row |

The last row could be four fifths at best. The rule reacts only after more than 3 × `window` slow agreements, so that a stall or a passing storm leaves no gaps.

## What it costs

- Two small records for each epoch in the write-ahead log, which go with other writes, and one byte in each heartbeat.
- An epoch that took votes for under a quarter of its length has no results, even if every vote was in by then. Its receipts are still honoured.
- A validator that has lost its disk says that it missed the epochs that a rescue reopens. So those are void unless f + 1 agreed digests come from disks that survived.
- Echoes confirm attendance up to two heartbeats and a round trip late. So with epochs of well under a second, a digest can wait for them.
  That took the 200 ms run from 100 epochs to 67, until we stopped counting the wait twice when looking ahead. Heartbeats twice an epoch gave 101, which was not worth another rule.
- If agreements that have long been slow suddenly become quick, the mesh [goes on leaving gaps](bugs/stalls/gaps-outlast-a-slow-spell.md) for over two minutes.

## What it does not cure

- One timely vote can still win if an outage begins just after it, and after the epoch's first quarter. A project that minds should ask for more backers.
- A liar can still put a vote that came late into its own lane, in an epoch that has results. It is then one vote among the timely ones.
- Until a quorum has completed its upgrade, only the rule for overdue votes holds, and an absent validator keeps an upgrade waiting. A new committee asks its members afresh,
  so liars can put off its switch for as long as one honest member has never been heard.

## Wrong guesses

- *Votes on a disk with no record of attendance were taken by the earlier release, and should count.* After a rescue, an empty disk is given the surviving parcels before it starts.
  Three such validators said that they had attended an epoch through which every machine was off. The simulator found it in one of 500 seeds.
- *That record is written before any parcel, since each step begins with it.* An epoch can open in the middle of a step, and get a parcel in the same one. It is now written as the epoch opens.
- *The time of day is right whenever a quorum is heard.* It is not for two seconds after [the whole mesh has slept](bugs/stalls/suspended-mesh-takes-overdue-votes.md).
- *`window` + 1 slow agreements show a slow mesh.* A passing storm gave that many in one seed, and the mesh then took no votes for four epochs of the calm.
- *Any packet from a quorum shows that votes can be taken.* The outside checker cut the links in one direction. Those that still heard the rest attended for 1.5 s more, and an epoch of 4 s had results after 0.57 s with a quorum.
- *A gap has always ended when it is signed.* Not once epochs open ahead of the clock: 2 of 3,000 seeds anchored one early. A run of gaps now waits for its last cutoff.
