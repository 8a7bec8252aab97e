# Late votes get what timely ones leave

## The problem

After an outage of three epochs, 40% of a crowd of 300,000 sent their old votes again. The first full epoch listed 670,000 votes, of which 431,000 were late, and counted 27% of the timely ones.
Most of that was the clients' calls. But a validator took a late vote whenever it had no queue, and gave it an open window. So late votes filled the bottleneck just before the wave,
and a validator whose timely votes still waited for handshakes had no queue at all.

Reading the code showed a second fault. A submitter's late votes used up its first five places in the lane. Its timely vote was then set aside behind everyone else's, and **its loss was no sign of strain.**

## The design

[The manual](../docs/overload.md#late-votes) has the rules. The window already worked out how many can be in flight and meet the goal, and forgot that whenever it opened. It now keeps the number, and late votes get seven eighths of it.
One rule went: a vote that missed its cutoff in the queue may now wait like any other late one.

| option | |
|---|---|
| a class in the one queue | It would be routed again at every cutoff, and every forecast would have to leave it out. Not built |
| a fixed share of the lead | A registry may be far larger than its machines, as in our own test of a crowd. Not built |
| a share of the timely votes' rate | Under a steady load, three epochs of old votes would never be listed. Not built |
| holding late votes behind a timely queue too, and not refusing them | An open request costs 12 kB, and an overload would check votes that it never packs. Not built |
| **a queue of their own, and the proved width** | chosen |

## What it gains by itself

Seven simulated validators with 7 Mbit/s get a wave of 48,500 votes from 5.9 to 8.9 s into an epoch, and 60,000 old ones. The clients are not a crowd's members, so they ask several validators.
These are single runs, from before the limit of 64 below.

| the old votes begin at | the wave's receipt p99, before and after | counted | old votes listed in two epochs |
|---|---|---|---|
| 1.0 s | 4,643; **3,135** ms | all; all | 44,800; **58,400** |
| 4.0 s | 5,610; **3,602** | 99.91; **99.59%** | 33,000; 45,000 |
| 6.3 s | 3,073; 2,872 | all; all | 13,100; 13,800 |

With the limit of 64, the first row has a p99 of 3,429 ms and 58,400 old votes, but counts **99.75%**. [We did not find why](bugs/load/wave-behind-old-votes-loses-a-few.md) it and the second lose more votes. In the last, the old rule already refuses nearly all.

In [the model of storms](storm-model.md), 300,000 clients lost 12% in the second epoch after an outage without the late queue, and none with it. At 400,000 they still lost 23%, since late votes fill the gateways' processors, which no flight shows.
With the new clients in the field, the first full epoch counted 99.5%. Gateways there checked and forwarded 2.2 million submissions that validators then refused, so **a gateway now refuses late votes unchecked during a wave.** We have not measured that rule by itself.

On real processes, 17 validators on one core had 4,200 members of a crowd. The first full epoch counted 90.3% without the queue and all with it. That is one run each on a busy machine, and later runs varied as much.

## Wrong guesses

- **That the proved width could set out at once.** It went as one parcel, whose own length used up the slack, and a model of 9,000 a second settled at 2,500. Hence 256 in a beat.
- **That late votes should wait for the standby's sweep.** Copies with short waits were then told `busy` after an outage, which a test forbids. The sweep's votes count as in flight, and that is enough.
- **That 256 is always harmless.** On links of 1 Mbit/s it is 1.5 s of work. The first scene above, at an eighth of its size, then counted 87 to 89% where the old rule counted 93 to 97%, and we took that for an effect of the scale.
  Then the simulator's tenfold overload on such links failed: late votes kept the window full through the next cutoff, and two more epochs had lags of 6 s. We played each cure with several seeds.

  | while the last parcel missed its goal, late votes get | seeds that passed |
  |---|---|
  | as much as ever | 2 of 4 |
  | one bundle in a beat | 2 of 4 |
  | **64 in flight, counting all others** | **8 of 8** |
  | the same, and also under strain | 4 of 4, but links that slow down by 2.9 s then made a quorum `busy` |
  | the same, unless small parcels are as slow | 7 of 8. The other collapsed, with a lag of 84 s |
  | the old rule | 8 of 8 |

  We did not play the small scene again. That collapse shows that such thin links are still near an edge.

## What it costs

- While flights miss their goal for a reason that narrowing does not cure, and 64 timely votes are always in flight, a validator packs no late vote. Its clients get `busy` when their waits are over.
- Under one core's overload it gains nothing: see [the trials](unread-overload.md#ten-times-the-capacity).
- A mesh with no room lists few. In that field run, 139,000 of 158,000 resent requests had no receipt in the first full epoch, and some votes ran out of their window.
