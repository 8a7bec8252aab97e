# One rule for whether there is a quorum

## The problem

A validator had a quorum if enough peers had sent it a heartbeat, or a repeat of one, in the last 1.5 s. Testers found three wrong answers on real meshes of four.

| fault | before | now |
|---|---|---|
| Quick disks stall once for 2 s | `no_quorum`, with every link up | Receipts. When all four stalled twelve times, 280 votes got one, and 12 got `busy` |
| Two disks take 60 ms for each sync, and then hang | A sound validator held votes for 7 s, where we promise 1.5 | It refused after 1.4 s, and failed `/readyz` after 1.5 s |
| One link is cut, and a liar sends heartbeats but no acks | `/readyz` passed for 33 s, while 20 of 20 votes were refused | 0 of 21 were refused while it passed |

The second came from the fix of [an earlier form of the first](bugs/freshness/slow-syncs-pass-for-no-quorum.md). One yes or no stood for three questions: are the peers in touch, do their disks work, and do they ack?

## The options

- **A longer silence, such as 2.5 s.** It would pass the first two tests, by breaking the promise of 1.5 s. A stall of 3 s would bring the wrong code back.
- **Give every sync to the second thread,** so that the driver is always free to repeat heartbeats. That wakes a thread for each step on a quick disk, and the driver still blocks once 1,024 steps wait.
- **Count acks alone.** An idle lane has none. And in a wave acks are late because the processors are full, so refusing all that waits would throw away timely votes.
- **Ask the three questions in order.** We built only this one. It is `crates/protocol/src/peers/quorum.rs`, and [the protocol's page](../docs/protocol.md) has its table.

After 1.5 s nobody can tell a stall of 2 s from a hang. So both are refused then, but not as `no_quorum`. We chose `busy`, which [proved wrong](bugs/load/a-thaw-passes-for-an-overload.md), and it is now `recovering`. A disk that is always slow is another matter, and its owner knows it.
So a repeat now says how long its sender's syncs usually take, which is the shorter of the last two.

## Wrong guesses

We first meant to refuse whenever a quorum's disks had stalled. But an existing simulation slows all four disks to 2 s at once, and allows no refusal. A validator whose own disk has stalled
could give no receipt any sooner if its peers were quick, so it now judges their disks only while its own works.

We also thought that the age of the oldest parcel without a certificate would show withheld acks. But each batch drops its epoch's parcels, so `/readyz` would pass again in every epoch, and always with epochs under 3 s.
The wait now goes on until a certificate comes.

The first version still blamed the quorum for a stall of our own disk, once it had lasted 7.5 s. The repeats end after 6 s, the peers' heartbeats stop echoing ours, and that looked like a cut.
Repeating for ever would cure it, but a hung validator would then stay `reachable` on every status page, and would hold each vote for 15 s. So a validator that hears a serving quorum, and has been held up itself within the last 1.5 s, says the same as for a stall.
The price is that a cut in one direction, at a validator whose disk keeps stalling too, is named by the second of its two causes.

## The cost

- A heartbeat is 4 bytes longer, and one more thread wakes ten times a second.
- If more than f quick disks stall for over 1.5 s, the others refuse what is waiting, and clients send it again.
- A validator learns of withheld acks only from votes, so it is ready for the first 3 s of them. If votes then stop, it is ready again one epoch after their cutoff, since no balancer would otherwise ever try it.
- A validator whose own disk hangs still holds a request for its full 15 s, and now 0.2 s more where it was 1.5.
