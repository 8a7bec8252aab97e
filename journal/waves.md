# Waves and fleets in the benchmark

**The problem.** `quarry` spreads an epoch's votes evenly, and `burst` puts half of them in one second on top of steady
traffic. Real snapshotters all report just after a block, with nothing in between, and many of them send through one
operator's process. So connections, rations and congestion windows are cold when a wave arrives, which neither workload
shows. The report also hid the harm: `on_time_share` is an average over the run, and leaves out the clients of faulty
validators.

**What was added,** and why in this form:

| addition | reason |
|---|---|
| `wave` | Its start is drawn afresh in each epoch, and every fifth is 1.4 times as large, so that nothing can be tuned to the last wave |
| `--fleets`, `--spread`, `--singles`, `--unnamed-crowd` | They are the clients' manners and not part of a trace, so any trace can be played both ways, and old traces keep their meaning. All are off by default for the same reason |
| four collectors beside each validator, with 48, 24, 16 and 12% of its fleets' keys | With Zipf's weights for validators too, the largest has 100 times the keys of the smallest: about 3,800 and 38 with `--fleets 0.75`. Equal collectors would flatter merging |
| `--at-crest`, `--back-at-crest` | A fault at a cutoff finds a wave's mesh idle. The crest is found in the trace, so it works for any. `load --print-crests` gives the times, for faults on separate machines |
| `worst_on_time_share` | One bad epoch in 25 vanishes in an average. It counts everyone, and a refusal is a miss |
| `asks_per_request` | Hedging that multiplies a wave's work shows here before it shows in a wait |

Lone submitters share connections in the load, but never a request or what they have learned. So their clients have
[merging](merging.md) turned off, and only collectors merge. That page has the figures for `wave` with fleets.
