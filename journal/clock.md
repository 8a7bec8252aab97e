# The clock by which epochs close

## The problem

Epochs closed on the wall clock, and a correction followed a heartbeat later if f+1 peers disagreed by over 2.5 s.
Closing cannot be undone, so a step forward closed every open epoch before any peer was asked. On separate machines,
eight clocks were stepped for 2 s and put right, and then a ninth. Nine closed lanes end an epoch, so two epochs were
anchored nearly empty before they began, and over 50,000 submissions were refused. Putting a slow clock right kept its
old correction for a while, which also made it fast.

## What we chose

The time of day is the steady clock plus an offset (`crates/protocol/src/clock.rs`). The wall clock is only one of n
opinions on that offset, so stepping it does nothing by itself. The offset stays between two bounds, each of which f+1
readings vouch for.

| option | why not |
|---|---|
| keep the 2.5 s tolerance | eight clocks 2 s fast would close early and send their clients' last 2 s to the next epoch; a second eight would end the epoch |
| take the median of the peers' clocks | delay is not symmetric, and liars choose theirs. Bounds are safe under any delay |
| step as soon as f+1 readings agree | a reading stays fresh for 1.5 s, so two groups of eight that are stepped one after the other look like sixteen |
| demand a quorum of readings for a step | with eight validators down and one wrong clock, a mesh that was suspended could never move on |

So a large step needs f+1 readings, and needs them for longer than a reading stays fresh. At start-up it is taken at once,
since waiting would add 1.5 s to every restart of a mesh whose clocks differ.

## What it does

The real-process tests step f clocks by 2 s up to a year, both ways, put them right, and step f others. Before the change
batches came 8 s early and 34% of submissions were receipted. Now there is no refusal and no early batch.

## Left

- A validator that starts in the very moment when two groups seem stepped together takes their time.
- A small step, under 100 ms a heartbeat, is taken at once, so the clock wanders within the bounds: about one way of the
  link to the ninth nearest peer.
