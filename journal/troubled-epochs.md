# Troubled epochs

## The problem

A result was the majority of whichever votes got through. [Attendance](void-epochs.md) guarded only against an outage that took three quarters of an epoch.
After a later outage, or in an overload, the mesh signed the minority's hash with no faulty validator. On separate machines, the first full epoch after an outage counted 27% of the timely votes,
and 15 projects got a dissenter's hash, "1 of 1". Every audit passed, since it recounted only what the batch listed. The same mechanism voided epochs whose votes all had timely receipts.
[bugs/counting](bugs/counting/README.md) has each bug.

## What we do

[The protocol](../docs/protocol.md#troubled-epochs) has the rule. Validators say only whether there was trouble, and the absent keys bound how much. It replaces attendance, its records in the write-ahead log, and its wait for echoes.
[overload.md](../docs/overload.md) says how an overload is noticed.

### Slices, in place of one verdict

The first design had one verdict for the last 3 s. We changed two things before building it.

- **A quorum in each slice** is enough, and need not be the same one. With one verdict, two of four validators that restart one after the other would have stopped an epoch in which no vote was ever refused.
- **The whole epoch is judged,** though only the last call can make it *stopped*. One verdict missed an outage that had healed by then. Our clients would have sent again, but a simple one does not.
  The price is that the epoch in which an outage ends is always troubled. At first so was the one in which a new network started, and a devnet's first vote got no result. A founder's first start is now excepted.

The state is the (f + 1)-th best of the agreed digests, where the design had the (f + 1)-th worst. They are the same for a bare quorum. With more digests, f liars and one honest validator that had just restarted would have troubled the epoch.

### The margin

We drew epochs with 40,000 keys, each voting on 1 to 5 of 2,000 projects by Zipf's law, with 2% dissent. One project in fifty is split evenly, as in our workloads. Each row is 50 epochs, and all are taken to be strained.
A cell is *wrong hashes / hashes for an exact tie / majorities without a hash*. The last includes those that the missing votes took away.

| traffic, and share counted | projects | any majority | two deviations of the absent keys | two, of the keys that are not whole | **three (chosen)** | four |
|---|---|---|---|---|---|---|
| no even splits, 97% | 99980 | 0/1/5 | 0/0/149 | 0/0/169 | 0/0/296 | 0/0/645 |
| usual, 97% | 98981 | 62/403/162 | 0/2/1105 | 0/2/1144 | 0/1/1290 | 0/0/1598 |
| usual, 88% | 99003 | 171/666/236 | 2/15/1454 | 2/11/1941 | 0/1/2407 | 0/0/4218 |
| usual, 63% | 98985 | 269/773/428 | 8/13/9693 | 6/11/10515 | 0/1/24827 | 0/0/41293 |
| usual, 27% | 98979 | 554/748/4539 | 2/5/54506 | 2/5/54506 | 0/0/76114 | 0/0/85086 |
| usual, 10% | 98991 | 802/628/22983 | 1/3/85400 | 1/3/85400 | 0/0/92165 | 0/0/94776 |
| each vote sent alone, 50% | 98977 | 348/830/827 | 31/109/9089 | 0/5/26782 | 0/0/50993 | 0/0/70793 |
| every project split 60 to 40, 88% | 92657 | 1968/4314/5074 | 20/68/41622 | 15/52/42670 | 3/7/57307 | 0/2/68794 |
| every project split 60 to 40, 27% | 92743 | 15143/5189/16219 | 62/33/85989 | 62/33/86004 | 0/0/90769 | 0/0/91903 |
| five voters split 3 to 2, 97% | 100000 | 292/0/8008 | 0/0/94352 | 0/0/94352 | 0/0/99248 | 0/0/99940 |
| five voters split 3 to 2, 92% | 100000 | 1644/0/17184 | 60/0/99348 | 60/0/99348 | 0/0/99532 | 0/0/99640 |
| five voters split 3 to 2, 88% | 100000 | 2968/0/22572 | 96/0/98580 | 96/0/98580 | 0/0/99024 | 0/0/100000 |
| five voters split 3 to 2, 27% | 100000 | 21124/0/39120 | 0/0/100000 | 0/0/100000 | 0/0/100000 | 0/0/100000 |
| five voters, each vote sent alone, 60% | 100000 | 15780/0/30368 | 2336/0/76936 | 0/0/100000 | 0/0/100000 | 0/0/100000 |
| false alarm, 9% of keys vote | 73738 | 0/0/0 | 0/0/61518 | 0/0/61518 | 0/0/67656 | 0/0/69973 |

- **Absent keys alone are not enough.** A key that sends each vote by itself is seldom wholly absent, though it loses many. So only a key with exactly one signature in the batch counts as whole.
  For keys that send k requests and lose each with the chance q, the share that is not whole is at least 0.5 if k is 2, and never much under q. That ended the wrong results of both rows with lone votes.
  It costs such traffic most of its small projects in a troubled epoch, even if little was lost.
- **Two deviations** left wrong hashes in most rows, and **four** doubled the cost at 97%. Three leave about one exact tie in 50 epochs of the usual traffic, and 3 wrong hashes in 93,000 if every project is split.
- At 97% the rule keeps 99.7% of the results, and 98.7% with the even splits. Half of those have a majority of one, which no rule can give while 3% of the votes are missing.
- **Earlier batches' turnout** would show lost votes too. But it fails in the first epoch of a load, and makes a result depend on what was pruned. It was not built.
- **An exact test for restricted projects** would publish a hash that most of the assigned voters back. It could only add results, and needs the registry in order to recount a batch or to salvage one. We kept its form that the header can carry: most of all the keys.
  As the only test it would silence our workloads' small projects, since each has 32 spare keys assigned.

### The switch

A set of digests must never give one batch in this release and another in the last, since a mesh can go back and forth during an upgrade.

- **A digest with a cause has flag bits that the last release cannot decode.** A set with such a digest is counted by the new rule, and any other exactly as before. So safety needs no switch at all.
- A validator that may yet go back ignores such digests, and says "missed" in the old way. So an epoch whose last call was not clear is void meanwhile, which is safe but calls timely votes late.
- **The default is the new rule.** A validator keeps to the old one only while more than f peers last said that they are on trial. The earlier switch waited for a quorum to say that it was ready, which f liars and one absentee could prevent in a new network.
- A trial used to end only when every member had run the new program, so one liar could have kept the old rule for ever. It now also ends after 50 epochs with a quorum, or once f + 1 peers have ended theirs.

**That last step has a price.** A mesh of 17 honest validators with 8 liars absent looks the same as one of 9 honest and 8 liars, whose other 8 never installed the release.
If the liars then leave, the second halts until those 8 upgrade. We prefer that to a rule that a liar can turn off. A record of the switch in a batch would not help, since the last release must compute that batch too.

One narrow halt is new, and open. A validator that cannot go back, such as one with a new disk, hears f liars say that they cannot either, and only f of the honest rest, who are on trial.
In an outage it then names a cause, the rest ignore its digest, and the liars fall silent. That lasts until a liar takes part, or the rest complete their upgrades by hand.
Ending a trial on any digest with a cause would cure it, but would let one liar take every validator's way back.
A validator now also counts the word of peers that have since gone silent, as in an outage: see `a_liar_cannot_make_a_new_disk_name_a_cause_that_the_honest_rest_ignore`.
That leaves one that has not heard them since it started. To it the mesh looks like a new one with a liar and an absentee, which must use the new rule. `nor_if_the_new_disk_has_never_heard_one_of_them` is expected to fail.

### Votes that liars backdate

A quorum of lanes that closes over 3.6 s after the cutoff now makes an epoch stopped. That catches a liar that holds up the mesh while it collects late votes, if it holds back its lane.
It does not catch liars that close one lane in time and delay their digests, while an honest validator is down. They can then add votes of registered keys to their other lanes, in a calm epoch.

- *Count only what f + 1 agreed digests list.* A vote with a receipt may be listed by just one, so liars could take it out of the count.
- *Withhold a hash that depends on such votes.* The batch does not show which digests listed a vote, so nobody could recount it. An honest lane that closes late gives the same bytes, so healthy epochs would lose results. And a liar would gain a way to cancel them.
- *Refuse a digest whose parcels first came long after the cutoff.* After a partition honest digests look like that, and the mesh would never resume.
- *Have acks say whether they were given in time.* A liar could give its client a receipt and hide the certificate.

None of those was built. The bytes of an honest late lane and of a backdated one are the same, so only a second round of acks can tell them apart, and that would double each receipt's time.

A second look gave two more designs, which were not built either.

- *Mark a pick that was made late, and have a validator whose own pick was late echo no unmarked one.* The agreement stays live, and delayed digests then stop their epoch. But liars can send digests in time, hold back their echoes instead, and bring the late votes in a pick of their own.
- *Run one more binary agreement, on whether the chosen parcels were known in time.* Its first vote could go with the echo, and its second with the signature, so a healthy epoch would lose no time. We see no way round it.
  It changes the common subset, its proof and its records, and needs [the switch](#the-switch) too.

Neither closes the first 3.6 s, and nothing can. Clocks may be 2 s apart and a message may take 1.5 s, so an honest lane can close that late in an epoch that must keep its results.
Liars have seen every honest vote well within that time. So the second design would bound how late their votes can be, and would leave them their power over a close result.

## What it costs

- 18 bytes in each heartbeat for each open epoch, of which few change, and one more heartbeat in each epoch. Two records of the write-ahead log for each epoch are gone.
- A healthy epoch waits for nothing. A troubled one can wait 1.5 s for a reachable peer that gives no verdict.
- Verdicts are not stored. So a power cut between the last call and the digests stops an epoch that had lost nothing, and so does a rescue. More than f restarts within one epoch can trouble it even if they come in turn, since those validators forget what the others had said.
- A flood that strains f + 1 validators, or one beside f faulty, takes the small projects' results from a sparse epoch: see the table's last row.

### Before and after

We ran release builds of `428e5a6f` (before) and `c25b292c` (after) in turn, three times each, on one machine with 32 cores.
The later commit has all the other fixes since `428e5a6f` too, so a difference need not come from this rule.

```sh
tidemark bench --workload quarry --epochs 4 --rtt data/world-rtt.csv --json
tidemark bench --workload quarry --epochs 4 --rtt data/world-rtt.csv --json --faulty 8:crashed
```

| validators | commit | run | validators' cores | receipt p50, ms | receipt p99, ms | median lag, ms | worst lag, ms |
|---|---|---|---|---|---|---|---|
| all up | before | 1 | 5.55 | 241 | 313 | 521 | 525 |
| all up | before | 2 | 5.70 | 242 | 314 | 519 | 525 |
| all up | before | 3 | 5.59 | 240 | 313 | 516 | 524 |
| all up | after | 1 | 5.79 | 241 | 314 | 512 | 521 |
| all up | after | 2 | 5.66 | 241 | 313 | 515 | 523 |
| all up | after | 3 | 5.75 | 242 | 314 | 519 | 532 |
| 8 crashed | before | 1 | 4.92 | 286 | 390 | 736 | 1208 |
| 8 crashed | before | 2 | 5.09 | 286 | 391 | 727 | 1203 |
| 8 crashed | before | 3 | 4.98 | 286 | 413 | 732 | 1211 |
| 8 crashed | after | 1 | 4.95 | 286 | 426 | 736 | 1205 |
| 8 crashed | after | 2 | 5.00 | 286 | 402 | 816 | 1216 |
| 8 crashed | after | 3 | 4.72 | 285 | 401 | 731 | 1208 |

In every run, `receipted_share` and `on_time_share` were 1, and there were no violations. `results_wrong` and `results_withheld` were 0 in every run after; the earlier commit does not report them.
With all up, the median of the cores rose by 3%, and with 8 crashed, so did that of the receipts' p99. The ranges overlap in both, and three runs of four epochs cannot tell so little from noise.

## Wrong guesses

- *If over half of the keys voted before an outage, their votes are a fair sample.* An independent test of this rule had 400 keys vote on a quick project before the outage and on a slow one after it. Every key looked whole, and three early dissenters won "3 of 3".
  An outage takes the late votes, and not a random share. So a stopped epoch now publishes only what most of all the keys back, which in a large network is nothing. That also ends most of what liars gain by holding a lane open for long.
  A strained epoch can still lose votes in that way, if an overload begins midway and lets almost nothing through.
- *A digest that is sealed without a quorum of closed lanes shows an outage.* With epochs of 100 ms it was sealed after 50 ms, which any hiccup outlasts. That wait is now at least 3.6 s, if the validator saw no outage.
- *Restarts in turn always leave a quorum in each slice.* Not among four, if the next is stopped as soon as the last is ready: one has not told of its last moments, and the other claims only whole slices. A test of the registry showed it. We first overlooked the start of every absence, which also hid a partition that began 3 s before the cutoff. Now a heartbeat vouches for the time until the next, which can take that back.
- *Strain just after a cutoff belongs to the next epoch.* It is the last epoch's rush, so a sign in the first slice is ignored.
