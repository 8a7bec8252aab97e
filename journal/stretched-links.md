# The rated load on very slow links

## The problem

With 2.9 s more on every link, five epochs of `quarry` on 25 real validators made 35.7 deliveries a submission, where the aim is 30. Only 44% were counted in the first epoch,
and half were refused as `busy`. [Small simulated runs](crowds.md#slow-links) showed neither, so we simulated the whole load, in bundles, on validators of several speeds.

## Four causes

1. **Each new client asks nine validators,** since it cannot tell slow links from eight silent ones. So the first epoch has 30,000 requests a second. At a slowness of 24,
   an API can read only 70% of its share, and 76% are counted at best, whatever the desk does. The rest overload the second epoch.
2. **The window narrowed for a delay of 0.4%.** Its goal was the round trip plus 200 ms, even at 6 s. One trace has a flight of 6,241 ms against a goal of 6,214.
   That parcel had set out as the load began, with 140 in flight, so the window fell to its least, 1,200, with 1,759 wanting a place. It widens only once in a round trip.
3. **When a first validator was late, all eight others packed the vote.** That filled their own windows, and made them late in turn.
4. **The busiest lane outruns its lead.** It gets 2,600 submissions a second, and 12,500 in 6 s is 2,080. With twice the lead, fast validators count all, and the second epoch has 24.3 deliveries.

## What we changed

- For the third, hasty failovers give notices, and stand in a line. The first packs after half a round trip, and the rest after a whole one.
- For the second, we tried a goal that gains a third of whatever the round trip has over 1.5 s (`f4d915d`). We held it back, since with 8 down one starved peer can make heartbeats that slow,
  and all windows would then loosen in an overload. [We have since measured that, and adopted a simpler form](bugs/load/slow-agreements-lose-votes.md).

These are single simulated runs, with the first epoch and then the second. Slowness multiplies the cost of all work.

| slowness | | counted, % | deliveries | requests refused as `busy` |
|---|---|---|---|---|
| 1 | before | 99.7; 100 | 54.0; 35.2 | 1,440 |
| | **the line** | 99.7; 100 | 54.6; 28.3 | 1,462 |
| | both | 99.7; 100 | 54.6; 28.2 | 366 |
| 14 | before | 99.7; 100 | 57.2; 45.3 | 26,816 |
| | a goal of one and a half round trips, without the line | 99.7; 100 | 57.2; 50.0 | 15 |
| | **the line** | 99.7; 100 | 57.5; 34.7 | 22,451 |
| | both | 99.7; 100 | 57.5; 34.5 | 1,284 |
| 17 | before | 99.0; 99.0 | 65.2; 50.8 | 73,667 |
| | both | 99.0; 100 | 62.7; 46.2 | 2,238 |
| 24 | before | 69.3; 35.5 | 30.6; 37.8 | 321,758 |
| | **the line** | 70.3; 35.4 | 31.8; 34.5 | 318,571 |
| | the line, and a goal of 1.12 round trips | 75.7; 42.4 | 41.6; 31.4 | 139,855 |
| | both | 75.7; 63.3 | 41.6; 64.6 | 45,145 |

*Wrong guess: the window was the whole cause.* It explains the refusals, but only a fifth of the first epoch's lost votes.

**The costs.** With the longer goal, a mesh that really is overloaded takes in more: at a slowness of 24, its first lag grows from 17.5 s to 24.7 s, and its copies grow too.
A liar can stand first in the line and pack nothing, so that the receipt comes 3 s later than it did. Nobody waits past the cutoff, so that makes no more votes late.

## The first epoch's copies

Nearly all of them are votes of the last 2.9 s. No copy can come before the cutoff, and the first validator may be dead, so all nine pack them.
We built the other side too (`2aa86a84`): at the cutoff, only the second validator packs. These runs had 2,000 submitters.

| first epoch | deliveries | counted, if the 8 busiest freeze in its middle |
|---|---|---|
| **all nine pack** | 50.6 | 97.4% |
| only the second packs | 28.1 | 91.5% |

**We kept the votes.** The copies cost one epoch in a client's life.

## What is left

- The worst epochs on real validators had [a fifth cause](bugs/load/epoch-opens-too-late.md), which these simulated runs lacked.
- The first cause, and the fourth until clients have learned that the links are slow. Fleets learn once for all their keys, and a network that expects such links can raise its lead.
- With those 8 frozen, 38% of the first epoch's votes get no receipt, and the second epoch counts 82%, before and after these changes. A client that has learned to wait 10 s
  has little time left to fail over. We did not trace the missing receipts.
