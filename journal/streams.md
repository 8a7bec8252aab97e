# Streaming lanes by cursor

## The problem

At 0.5% packet loss the mesh collapsed with no faulty validator: lag of 37 s, and 48 to 72 deliveries a submission where 24
are needed. With 2.9 s more on every link it made 60 to 94. The transport was half of the first ([transport.md](transport.md)).
The other half, and all of the second, had one shape. Something was slow. A timer decided that it was lost. It was pulled,
asked for or packed again, and the copies made it slower. Each earlier cure had added a timer that guessed better.

## What we chose

A live connection loses nothing, so loss need not be guessed. It shows in the order of arrivals.

| was | is |
|---|---|
| a parcel is pushed once, into a queue that drops when full | a cursor for each peer, under that peer's credit |
| a missing parcel is pulled after a patience of at most 3.2 s | a later parcel, or a marker behind the last, shows the gap, and the cursor is rewound |
| parcels that come early wait in a buffer | they are dropped, and pushed again in order |
| a missing ack is asked for on a backoff | the peer's heartbeat, which travels behind its acks, shows that it was lost |
| "congested", "far", "lagged" and a backoff for each lane | one rule: behind on more than f streams, pull nothing |
| a peer is silent after 1.5 s | or after two round trips, if that is longer |
| 64 parcels of lead are 2.6 s of traffic | the beat stretches, so that they last two round trips |

We kept the protocol correct when any message is lost, repeated or overtaken. A design that trusted the link would have been
shorter, but the simulator's storms could not have tested it, and a validator drops messages itself while it starts.

## What we did not build

**Streams from relays.** The proposal was that a receiver subscribes to a lane at another peer. We pull instead, once a heartbeat,
and pause the owner's stream meanwhile. A receiver needs a lane only by the cutoff, so a lag of one heartbeat costs nothing, and
no peer has to keep a cursor for another's lane.

**Pausing for the rest of the epoch.** With eight validators down every ack is needed, and one passing stall would have slowed a
lane's receipts for 12 s. A pause starts at two timeouts and doubles.

## Wrong guesses

- We expected a timeout fixed when the question is asked to be harmless. After a storm with delays of 12 s, the simulator found
  a fetch that waited 8 s into the calm. Timeouts are now read afresh, and the estimate halves when a sample is far below it.
- We expected that asking a holder again would be rare enough. When sixteen peers pull from one, all time out, and it answered
  each again in full. Lag went from 2.7 s to 29 s in four epochs. A holder no longer repeats an answer that may still be queued.
- After a rescue, a validator pushed parcels of its own that it had pulled from peers, and that its digest did not list.
  The simulator's watch on acks caught it in 14 of 1,500 seeds.

## When a lane is fetched from someone else

Suppose that validator Ash finds itself behind in Birch's lane, for longer than
a round trip can explain:

- If f+1 peers hold more, Birch's link to Ash really is slow. Ash **pulls** the missing parcels from one of them, and
  asks Birch to pause for a while, so that the same parcels don't come from two sources.
- One peer's word is enough for a pull only if Ash cannot reach Birch, or has signed its digest (section 3).
- If that is so for more than f lanes, the trouble is Ash's own link. Copies would only fill it further, so Ash pulls
  only the lanes whose owners it cannot reach.

### Fetching a long stretch

Suppose that Ash was cut off for three epochs, and that eight liars filled their lanes meanwhile. Ash now lacks 2.6 million
submissions, which take 7.5 s on its link. Every pull would time out, and asking more peers would only bring copies. So Ash hauls such a lane
instead, by the rules at the head of `epoch/hauls.rs`.
