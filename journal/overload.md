# Overload: refuse early, pull once, and leave floods in their sockets

[A window and a waiting room](waiting-room.md) have since replaced its gate.

## The problem

At 200,000 submissions a second the mesh [collapsed](separate-machines.md#the-highest-rate). A desk refused only
once four leads were waiting, which bounds memory but can be minutes of work.

To study it cheaply we put 25 validators on one-core machines, in three regions 93 to 227 ms apart, with the clients
beside all of them. Tunnels took about 60% of each core, and what was left carries some 20,000 a second. We offered
60,000 for four epochs. Each row here and below is one run.

| | receipted | worst lag, ms | deliveries a second, at a validator | RSS, MB |
|---|---|---|---|---|
| before, `dc7803e` | 2.7% | 105,418 | 150,000 to 240,000 | 1,240 |
| no gate; pulls held back for an epoch | 3.2% | 100,781 | 70,000 to 140,000 | 1,120 |
| no gate; one stream for a congested lane | 2.9% | 59,880 | 59,000 to 67,000 | 780 |
| the gate alone | 21.3% | 2,893 | 18,000 to 57,000 | 480 |
| both, `8e0e5bb` | 18.8% | 2,856 | 20,000 to 21,000 | 350 |
| both, offered 150,000 for three epochs, `6d059fb` | 11.7% | 2,193 | 22,000 to 23,000 | 390 |

Before, the first batch came 70 s after the load had ended. So there were two faults, and a third turned up later.

## 1. The gate (`desk/gate.rs`)

| option | |
|---|---|
| a fixed, lower limit on what waits | wrong for most machines, and `burst` needs ten times the usual |
| peers announce their backlogs | sees processors, but not links or disks, and liars must be filtered out |
| refuse while the oldest wait is too long | at five times too much, one second open is five of backlog |
| **a window, steered by how long our own parcels wait for acks** | sees everything, and needs no message. The only one built |

The target is 400 ms and one and a half round trips to a quorum, which heartbeats already measure. Waits of *requests*
would have been the obvious signal, but they also count cutoffs, crowds and liars' lanes, and replays make them look short.

- *Wrong guess: shedding at once made `burst` worse* (receipt p99 9.9 s against 3.9, on overloaded eight-core machines).
  It was the machine: the old code took 10.1 s on the same one. We kept the change that this prompted, which only caps a
  queue for its first four targets, since a refusal costs a client up to nine requests. Only a model shows that it helps.
- *Wrong guess: distance changes slowly.* When every link suddenly took a second longer, the gate refused ordinary load
  for 16 s. The estimate now rises five times as fast.

## 2. Pulls that fed on themselves (`lane/progress.rs`)

Every digest lists a slightly different tip of each lane. A validator that lagged pulled the whole gap once for each
tip, from f + 1 holders when the first was slow, and again after every patience. The answers queued behind the very
parcels that they repeated. Validators received 15 to 37 million copies of 1.2 million entries.

Now a validator that is far behind more than f owners, one of whom must be honest, takes the delay to be its own. It
pulls no tips, and pulls a lane only when that stands still, less and less often. That made it 3.5 million.

- *Wrong guess: holding back for one epoch is long enough.* The storm began an epoch later. A loop that feeds itself
  needs a condition and not a timeout. The timeout is left only for the last f lanes, whose owners may be lying.
- Pulling one tip at a time would be simpler, but then each liar's phantom tip costs everyone a patience.

It also helps against liars, whose last-moment parcels make a short overload. With 8 of them and half of `quarry` on one
eight-core machine, deliveries fell from 85 and 76 to 57 and 56, and the median lag from 2.9 s to 2.0 and 2.3.

## 3. The queue before the desk (`http/src/turns.rs`)

The second checker then found that batches flowed but its clients hung. Requests came faster than they could be refused,
and HTTP/2 had read them all: up to 65,000 tasks, with every reply behind them. Its scene offers 40,000 a second to seven
validators that share one core.

| | median receipt of a client that is not flooding | back to normal after the load | RSS, MB |
|---|---|---|---|
| the gate alone | some had no answer in 15 s | 11 s | 301 |
| each connection reads 4 KB a round | 7.3 s, and some had no answer | 10 s | 254 |
| **one backlogged connection reads 4 KB a round** | **0.9 s** | **2 s** | **86** |

A request needs about eight rounds of the scheduler, so rounds must be short, and equal turns were not enough.

Then four validators, slowest at reading, held a flood back and refused none of it. A request that has waited a second in
its socket has been sent elsewhere by then, so it is now refused; but only in every other second, or a flood too large to
refuse would leave nothing served. At 200,000 a second that took the share on time from 49% to 55%.

## 4. Retries after an outage

Under random faults, on eight-core machines that also ran the clients and world round trips, a 40 s outage could leave
under 45% receipted for many minutes. Batches kept coming. The retries of 15 s arrive together, the clients' two threads fall
behind, and they ask more validators still. The code from before the gate did the same on one such machine, and not on another.

- *Wrong guess: the gates were stuck at their narrowest,* then 128. We raised it to 1,024 or more, and it happened again,
  with hardly a `busy`. The wider floor stayed, because it also limits what liars or a sudden delay can make a desk refuse.
- *Wrong guess: clients need not remember a busy mesh.* Those that do ask 4 validators in 15 s, and not 16. At 200,000 a second
  it made no difference (85.5% and 88.3% receipted, against 85.0% and 89.5%), so we took it out (`c535e37`). But over 14
  epochs with such an outage, on three machines in turn, it got 46, 78 and 63% receipted, against 32, 40 and 58%. It is back.

**This is eased and not cured:** two of those three had not recovered nine epochs later. With a machine for each validator
and one for the clients, 99% were receipted again within three epochs of each outage.

## The result, and its price

On four-core machines in the same three regions. The rows before `1bac269` have clients that do not back off.

| | commit | receipted | worst lag, ms | receipt p50, p99, ms | RSS, MB |
|---|---|---|---|---|---|
| 200,000 a second, before (eight regions) | `e04b5e1` | 12% | 61,334 | p99 14,370 | 4,000 |
| 200,000 a second | `87f6cf6` | 89.5% | 4,104 | 5,983, 14,437 | 1,400 |
| 200,000 a second, from half as many machines | `1bac269` | 99.96% | 5,108 | 2,330, 10,383 | 1,680 |
| `tenfold`, before | `dc7803e` | all | 1,255 | 217, 928 | 820 |
| `tenfold`, before the turns | `ce3a641` | all | 1,327 | 255, 987 | 930 |
| `burst`, before | `dc7803e` | all | 456 | 158, 542 | 110 |
| `burst` | `87f6cf6` | all | 428 | 158, 466 | 110 |

At `87f6cf6` half of the 200,000 were on time, and at `1bac269` 91%. But that load ran 1.1 s late at the p99, which will
have held its retries down. Refusals are not cheap: at `87f6cf6` each submission was refused about three times, and the API
took a quarter of a validator's work. Far past capacity, most of a flood is held back in its sockets and not refused, and
nearly all of it that is listed is late. The one-core table was not run again with the wider floor.
