# Switches for the beat's cost, and for checks in a full mesh

The commit "Keep trial switches for the beat and for slow checkers", which was then reverted, has trial switches, which are letters in the variable `SW`. They were compared later, with
`tidemark bench --workload quarry --rtt data/world-rtt.csv`, or with `STEADY=1 SLOWNESS=470 cargo bench -p tidemark-protocol --bench wave`. [vote-cost.md](vote-cost.md) has what was built from them.

| letter | what it does | what we expected | result |
|---|---|---|---|
| `B` | lanes near a quorum give their peers the time that their receipts can spare | 6% less processor time | *Lost.* Limited to a third of the round trip, it took 5.56, 6.09 and 5.36 cores against 5.58, 6.12 and 5.94, for a median receipt that was 8 ms slower. |
| `L` | parcels of up to 384 votes may wait for a beat | 12 fewer syncs a second | *Lost.* It ran only with `B`. The two made 57 syncs in place of 65, and took 5.58, 6.01 and 6.15 cores against 6.29, 6.19 and 5.94, for a median that was 14 ms slower. |
| `N`, `g`, `G` | naps of 3 ms; parcels wait 2 ms for company, or not at all | winning back 7 ms of the receipt p99 | These letters were not run. Both ideas were built for distant lanes alone, and won it back. |
| `r` | a lane with a backlog of its own replaces slow checkers twice, before it asks everyone | fewer checks | **Kept.** 14.4 checks of all kinds in place of 14.7, and a modelled p99 of 1,514 ms in place of 2,122. |
| `R` | it never asks everyone | the same | The same figures as `r`, and liars could hold it up for longer. |
| `S` | it keeps its slow checkers | the same | 14.6 checks, and 1,484 ms. |

[wake-ups.md](wake-ups.md) lacks these runs of the simulator, of three epochs each:

| | receipt p99, before and after | worst lag | last moment counted |
|---|---|---|---|
| `cutoff` | 302, 303 | 506, 508 | all, all |
| `cutoff --singles` | 1,127, 1,094 | 758, 720 | 99.6%, all |
