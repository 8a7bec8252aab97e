# An overload that the API cannot read

## The problem

`tests/overload.py` pins seven validators to one core, and finds the most that they count in an epoch of 6 s. It then sends them two and five times that for three epochs,
and half of it for three more. Three quarters of the submitters are in fleets. We wanted 85% of the capacity counted, a lag under 3 s, and a normal epoch afterwards.

At five times, the mesh counted 29% of its capacity, and then 9% of a light load. The [waiting room](waiting-room.md) was empty throughout, while up to 80 MB lay unread in the sockets.

## The cause

These are from a busy machine with AVX-512, mostly in the test build, so they are rough.

- **Voting takes all the time that it is offered.** Every lane packs a parcel every 40 ms, however little it has. So the driver and the peers' thread took 55 to 65% of the core
  even when almost nothing was counted. At nice 5 the API had 12 to 20%, and half the capacity already needs about 16%. So it had nothing to spare for a backlog.
- **A socket is read in order.** All that was served was late, and brought copies. Only a backlog of a whole epoch was refused.
- **Fleets hardly merged.** By calculation, a collector had two callers for one validator in each 20 ms. And a large request used up a whole turn to be read, as ten small ones do.

**The roofline.** A refusal cost about 20 µs. Five times 66,000 votes in 6 s are 18,000 callers a second, who asked 2.2 times each. Refusing them one by one takes 80% of the core.
If fleets merged perfectly, the lone quarter would still take 20%. So 85% at five times needs a cheaper refusal than our HTTP library can make, or lone clients that ask only once.

## What we chose

| | the change |
|---|---|
| nice 2 | The API [gives way](voting-first.md) less. |
| **c** | A backlog from before the last cutoff is refused, as the room's is. So is a request whose stated wait ran out in its socket. |
| **t** | A connection queues to be read after 32 requests, and not after one. In the trials that was 8. |
| **g** | A fleet gathers for up to 175 ms longer while the validator leaves one of its requests overdue, but not just before a cutoff. |

## The trials

The variants are in `dd2681c` and `b5c93a1`.

Each cell is one run of a release build without AVX-512, with six meshes side by side on 32 cores. *During* is what three epochs counted, as a percentage of the capacity.
*After* is the percentage of the next epoch's votes that was counted, and its receipt p99 in seconds. A calm epoch has 98% and 0.3 s, since the workload sends some votes late.

The first round had a capacity of 66,100. There **g** also followed any `busy`, and **c** also ended the default wait. Other letters are trials that we dropped:

- **s** refuses all that has lain for 300 ms, and **x** closes a connection after 3 s of backlog.
- **d** refuses before the router, and **l** hands submissions to the driver only every 200 ms while the API is behind.
- **h** has a fleet repeat a validator's `busy` to its own callers for 500 ms.

| nice | changes | 2 times: during | after | 5 times: during | after | its worst lag, s |
|---|---|---|---|---|---|---|
| 5 | none | 91, 57, 66 | 84; 7.8 | 71, 36, 29 | 9; 14.9 | 1.4 |
| 5 | c | 96, 72, 86 | 98; 2.5 | 78, 46, 26 | 26; 14.9 | 1.5 |
| 5 | c t g d h | 87, 83, 90 | 98; 1.1 | 81, 78, 74 | 27; 13.7 | 1.7 |
| 5 | s t g d h | 90, 84, 92 | 98; 1.4 | 69, 44, 31 | 16; 14.6 | 1.4 |
| 5 | s t g d h l | 84, 64, 84 | 98; 1.0 | 87, 71, 48 | 33; 11.7 | 1.1 |
| **2** | **c t g d h** | 72, 75, 72 | 98; 1.0 | 70, 36, 66 | 98; 1.6 | 3.2 |
| 0 | none | 70, 51, 56 | 98; 1.2 | 76, 2, 9 | 28; 14.0 | 8.6 |
| 0 | c | 66, 51, 60 | 98; 1.3 | 77, 2, 25 | 36; 11.7 | 7.4 |
| 0 | c t | 67, 61, 61 | 98; 1.1 | 70, 10, 34 | 41; 9.5 | 5.5 |
| 0 | c g h | 69, 62, 58 | 98; 1.0 | 64, 34, 45 | 69; 5.4 | 3.1 |
| 0 | t g h | 57, 66, 55 | 98; 0.9 | 78, 6, 43 | 98; 1.3 | 6.1 |
| 0 | c t g d h | 68, 75, 68 | 98; 0.9 | 67, 37, 57 | 98; 1.2 | 3.1 |
| 0 | s | 60, 56, 59 | 98; 1.0 | 69, 33, 57 | 42; 13.0 | 6.6 |
| 0 | s h | 66, 62, 66 | 98; 1.1 | 67, 29, 50 | 62; 12.5 | 6.1 |
| 0 | s g h | 73, 66, 53 | 98; 0.9 | 90, 4, 24 | 51; 6.1 | 7.1 |
| 0 | s t g d h | 68, 68, 70 | 98; 0.9 | 69, 40, 52 | 98; 1.2 | 3.9 |
| 0 | s t g d h l | 64, 64, 65 | 98; 1.1 | 65, 24, 48 | 98; 1.2 | 4.5 |
| 0 | s t g d h x | 65, 63, 57 | 98; 1.0 | 65, 24, 52 | 98; 1.2 | 3.9 |

In the second round, every row has **c t g**. **Its host was busy while the capacity was measured, and gave only 42,000.** So its loads were about a third lighter,
and its percentages flatter by as much. The host also grew quieter from the first rows to the last. Compare only neighbours.

- **r** *retires* a stale connection: HTTP/2 tells its client to open another, and its backlog gets fewer turns.
- **b** also gathers longer after any `busy`, and **a** refuses late votes that have lain in a socket.
- **q** has a client send nothing more after a vote's cutoff, while f + 1 validators are slow.

| nice | also | "2 times": during | after | "5 times": during | after | its worst lag, s |
|---|---|---|---|---|---|---|
| 5 | | 118, 106, 122 | 98; 2.1 | 114, 94, 74 | 28; 13.7 | 2.4 |
| 5 | r | 115, 92, 110 | 98; 2.3 | 122, 85, 57 | 23; 14.5 | 1.5 |
| 5 | r b | 117, 116, 119 | 98; 1.2 | 111, 84, 54 | 26; 14.6 | 1.6 |
| 5 | r b a | 116, 108, 108 | 97; 2.8 | 127, 102, 82 | 27; 14.6 | 1.2 |
| 5 | b a | 112, 109, 129 | 98; 1.1 | 107, 111, 89 | 34; 13.1 | 1.4 |
| 5 | r b a q | 122, 124, 149 | 98; 0.9 | 120, 101, 87 | 55; 14.5 | 1.4 |
| 3 | | 105, 107, 123 | 98; 1.1 | 111, 103, 84 | 98; 4.8 | 1.4 |
| 3 | r | 108, 112, 132 | 98; 1.3 | 93, 101, 85 | 46; 11.7 | 2.4 |
| 3 | b | 108, 110, 105 | 98; 1.2 | 100, 91, 93 | 52; 7.7 | 1.4 |
| 3 | r b | 112, 106, 120 | 98; 1.1 | 114, 94, 79 | 47; 12.0 | 3.4 |
| 3 | b a | 98, 104, 121 | 98; 1.1 | 107, 100, 97 | 78; 7.4 | 1.3 |
| 3 | r b a | 115, 111, 118 | 98; 1.1 | 111, 86, 94 | 55; 9.6 | 1.2 |
| 3 | r b a q | 106, 116, 107 | 98; 1.0 | 99, 86, 100 | 88; 6.8 | 1.5 |
| 4 | b a | 118, 106, 125 | 98; 1.1 | 117, 102, 117 | 70; 7.9 | 1.3 |
| 4 | r b a | 113, 114, 120 | 98; 1.1 | 109, 96, 84 | 37; 13.9 | 1.3 |
| **2** | **b** | 113, 127, 137 | 98; 0.9 | 117, 96, 103 | 98; 1.1 | 1.5 |
| 2 | r b | 122, 121, 120 | 98; 0.9 | 123, 102, 109 | 98; 1.6 | 1.5 |
| 2 | r b a | 118, 118, 127 | 98; 0.9 | 109, 104, 108 | 98; 1.1 | 1.2 |

The bold rows are the nearest to what we adopted. Neither is exactly that. In all the trials, **t** also let a connection with small requests read several turns at once,
since HTTP/2 starts only one request at each pause. `one_long_request_does_not_wait_behind_a_flood_for_each_piece_of_its_body` caught that.

Much of the gain went with that mistake, so we made the turn 32 requests. These last runs are of the test build, with AVX-512 and on a busy machine, and assume a capacity of 70,000.
The two at three times ran side by side. **Only the last row is the adopted code.**

| requests in a turn | times | during | the three epochs after | worst lag, s |
|---|---|---|---|---|
| 8 | 2 | 140, 83, 59 | 76, 99, 99 | 1.3 |
| 8 | 5 | 107, 38, 53 | 6, 20, 39 | 2.3 |
| 8 | 3 | 86, 40, 38 | 29, 54, 83 | 1.9 |
| **32** | 3 | 100, 78, 68 | 52, 94, 99 | 1.7 |

**The priority is a real trade-off.** At nice 5 more is counted during an overload, but no variant recovered from five times. At nice 2 all four did. We chose recovery, since that is promised.

## Wrong guesses

- That fresh requests only needed a fresh connection. Retiring was worse after the overload in six pairs of seven, and level in the other. Copies and late votes filled the new connections too.
- That the sooner a backlog is refused the better. **s** was no better than **c**, and would turn away a wave that has time to wait.
- That the API should not give way at all. Without the other changes, the lag passed 8 s.

## Open

- **85% is missed,** at five times above all, and the next epoch's p99 is about 1 s.
- Whenever the window holds the load back, and not the API, a fifth less is counted. We suspect small parcels, and copies that are checked before they are known for copies. We did not measure that.
- **With AVX-512 the same multiple is more requests.** There a heavy overload **still spoils the next epoch,** as the last table shows.
- Clients that do not merge, those of `81a23fb` included, get no gain from **g**. We did not measure them, nor what nice 2 and **g** do to a wave in the field.
- A backlog's age is that of its connection, so fresh requests behind it are refused too.

## Ten times the capacity

These are later trials, with seven validators on one core and a capacity taken as 50,000. The four meshes ran side by side on a busy machine, once each, and their loads ran late from the second overloaded epoch.

| | during | the three epochs after |
|---|---|---|
| as it is | 93, 68, 45 | 24, 25, 44 |
| under strain, late votes get one bundle a beat, and the rest are refused unchecked | 92, 72, 46 | 22, 24, 40 |
| a connection whose backlog outlasts a cutoff by 500 ms is closed, and a strained client then gives up its late votes | 92, 74, 39 | 17, 32, 96 |
| both, and under strain a lane packs at every fourth beat | 73, 72, 49 | 25, 23, 70 |

No epoch gave a wrong result. **None of these meets the aims, and we kept none.** The third is the commit "Close a connection whose backlog outlasts a cutoff", which the next reverts.

**What stands in the way.** In one run the API had 28% of the core, and answered about 430,000 submissions in the 18 s of the overload. Clients sent 1.66 million, and asked 2.4 times for each. So refusing them all would take
over two cores. Up to 76 MB lay unread in the servers' sockets and 107 MB unsent in the clients', and that took about 14 s to clear. Clients must send less, or a whole backlog must be refused at once in a way that they take for `busy`.
*Wrong guess:* that small parcels waste the core. Each lane already packed only about seven a second.

## Three times, with the crowd's new rule

We took the capacity as 55,000, so the registry has 55,000 keys, and the load's lone clients follow the rule of a crowd's members although they share connections. These are dev builds, side by side on a busy machine.
*Old* is `5e23c51c`. No epoch gave a wrong result.

| validators | load | during, as a percentage of the capacity | the three epochs after | receipt p99 during, s |
|---|---|---|---|---|
| old | old | 72, 67, 72; and 66, 78, 79 | 96, 99, 99; and 99, 99, 99 | 4.9 to 5.5 |
| new | old | 76, 81, 76 | 99, 99, 99 | 5.1 to 8.8 |
| old | new | 75, 75, 76 | 93, 99, 99 | 5.3 to 7.2 |
| **new** | **new** | 81, 70, 44; and 64, 71, 65 | **26, 65, 99; and 45, 94, 99** | **12.3 to 14.9** |

**So together the two are worse than before, and we did not find why.** At ten times, validators had up to 16,000 connections where they usually have 80. We guess that a member which leaves a validator closes a connection
that others share, and that the validators' shorter queue of callers then drops the new calls. At ten times the new pair counted 74, 40 and 20, and then 13, 21 and 42%.
