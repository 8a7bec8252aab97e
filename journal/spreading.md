# Clients spread, and hedge on silence

## The problem

A client asked a second validator at 700 ms, and nine at 1.3 s. In a wave nearly every receipt takes longer than that, so the
copies came just when the mesh could least afford them. A client could not tell a validator with a queue from a frozen one.

## The design

[The API page](../docs/api.md#failing-over) has the rules.

- **The sign of life** is `GET /livez`, or any other successful reply from that server. Released validators have that route. An
  HTTP/2 ping would be cheaper, but a proxy would answer it. A client has at most one such request under way to each server.
- **Liars can give signs,** so f + 1 are still asked 2 s before the cutoff. The price is that liars that give signs and sit on a vote
  can now delay its receipt until then. Before, and still for silent validators, the bound was 2 s.
  As before, a client for which f + 1 validators have been slow waits longer, even past the cutoff, until it gets one prompt receipt.
- **Spreading** takes, of the nearest f + 1, the validator with the fewest of the client's requests under way. So a lone client keeps
  to one connection, and a fleet spreads evenly and turns from a frozen validator before any timer has run out.

It is not simpler than what it replaced. Strikes and the racing of a doubted validator went. Rests, signs and the survey came.
There are five timers where there were three.

## What each part gains by itself

One simulated epoch of `wave`, with 8,000 lone clients on links of 10 Mbit/s, before bundles. All counted every vote. These are
single runs of drafts, which differed in details.

| | asks | deliveries | receipt p99, ms |
|---|---|---|---|
| before | 5.58 | 48.7 | 6,051 |
| spreading over the nearest 5, alone | 5.05 | 50.7 | 6,759 |
| patience alone | 1.63 | 27.6 | 3,300 |
| patience, and the nearest 3 | 1.64 | 25.6 | 2,537 |
| the nearest 5 | 1.52 | 25.7 | 2,638 |
| **the nearest 9** | 1.51 | 24.8 | 2,468 |
| all 25 | 1.00 | 24.1 | 1,288 |

With wide links and processors 12 times slower, it is the other way round. The p99 was 703 before, 653 with patience alone, 484 with
spreading alone, and 488 with both. With the 8 busiest frozen at the crest, asks fell from 4.05 to 2.14, but the p99 rose from 1,899 to 2,156.

*Wrong guess: the nearest few are enough.* Virginia and Oregon are near to too many regions. Drawing from all 25 is best when links
are full, but adds up to 330 ms in a calm mesh. So a client begins with the nearest f + 1, and draws from all once one has been slow.

With processors 30 times slower, the gate refuses the wave whatever the clients do. Asks fell only from 8.17 to 4.36, and with 8 frozen
98.5% were counted, as before.

The test in `crates/sim/tests/sim/waves.rs` has 4,000 clients on 12 Mbit/s. The earlier clients named their validators.

| | asks | deliveries | p99 | counted |
|---|---|---|---|---|
| before; after | 1.42; 1.00 | 29.0; 24.0 | 1,249; 692 | all; all |
| 8 busy validators fail at the crest: before; after | 5.45; 2.28 | 62.2; 35.3 | 3,896; 2,111 | 99.89%; all |

## Real processes

`bench --workload wave --spread --epochs 5 --rtt data/world-rtt.csv`, on one 32-core machine without AVX-512, before bundles. Three
runs of each took turns. The earlier library drew from all 25.

| | at `df0409c` | with this change |
|---|---|---|
| asks a request | 2.91, 2.98, 2.89 | 1.55, 1.36, 1.19 |
| receipt p99, ms | 6,037, 7,760, 5,486 | 3,574, 3,598, 2,128 |
| refused as `busy`, thousands | 379, 436, 414 | 118, 81, 37 |
| validators' cores | 9.1, 8.8, 8.6 | 8.1, 7.7, 7.0 |
| counted in the worst epoch | all, 99.99%, all | all |

The aim of 1.2 asks was missed in two runs. Before the change, the load ran up to 2.5 s late in its first epoch. The benchmark's lone
clients share connections and a survey, so their signs of life cost less than real ones would. The simulator charges each sign as half a request.

## Open: an overload lasts longer

`a_load_that_was_all_counted_is_all_counted_again_after_one_epoch_of_overload` fails. It wants 99.9% in the second epoch after the overload.

| counted | in the overload | the next epoch | the one after |
|---|---|---|---|
| before | 73.2% | 89.9% | 100% |
| **now** | 76.5% | 73.7% | 94.9% |
| failing over to any validator once one is strained | 73.3% | 75.3% | 96.0% |
| no signs of life after trouble everywhere | 75.0% | 68.7% | 88.5% |
| both | 72.5% | 74.9% | 92.3% |
| failing over to any, and no signs of life at all | 71.3% | 88.6% | 100% |
| a `busy` ends that request's patience | 72.7% | 80.1% | 96.7% |
| f + 1 are asked by 3.3 s | 75.5% | 76.2% | 95.5% |
| both of those | 72.9% | 81.0% | 96.9% |
| both, and no patience after a recent `busy` | 71.6% | 75.7% | 93.8% |

So patience or its probes are the cause. We guess that the old copies were also how a client learned, within one request, that f + 1
were strained. A patient client may need nine requests. In the client's own model, slow links now take nine epochs to end the
copies, where seven were enough.

## Open: three tests of liars are weaker

Three tests in `failover/tests/liars.rs` want every receipt within 2 s, whatever eight liars do. They pass only if the liars give
no signs of life. With signs, liars can hold an early vote for 10 s. To keep that bound, the last call must stay at 1.3 s, and a sign may
only spare the hedge at 700 ms. We have not tried that.

## Other wrong guesses

- *Always ask for a sign.* Near the cutoff it changes nothing, and those requests cost a late wave some votes.
- *Rests can replace the count of prompt receipts after trouble.* Clients then stayed away from their validators after an outage.
- *Pardon a strained validator at random.* Stale honest names lingered, and eight liars kept the list full. The oldest goes first now.
