# Unfinished: the beat's cost, and checks in a full mesh

The commit "Keep trial switches for the beat and for slow checkers", which was then reverted, has trial switches, which are letters in the variable `SW`. They pass `cargo check`, and **have never been run.** Compare them with
`tidemark bench --workload quarry --rtt data/world-rtt.csv`, or with `STEADY=1 SLOWNESS=470 cargo bench -p tidemark-protocol --bench wave`.

| letter | what it does | what we expect |
|---|---|---|
| `L` | parcels of up to 384 votes may wait for a beat | A resting lane makes parcels that large, and the busiest one's now cost every peer a sync and a packet. About 12 fewer syncs a second, of 64. |
| `B` | lanes near a quorum give their peers the time that their receipts can spare | About 6% less processor time, for a median receipt that is 15 ms slower. |
| `N`, `g`, `G` | naps of 3 ms; parcels wait 2 ms for company, or not at all | Winning back the 7 ms that the receipt p99 has lost. Try these first. |
| `r`, `R`, `S` | a lane with a backlog of its own replaces slow checkers, or keeps them, and does not ask everyone | Fewer than 11.7 checks in a full mesh. Run the simulator's liars and floods with them. |

[wake-ups.md](wake-ups.md) lacks these runs of the simulator, of three epochs each:

| | receipt p99, before and after | worst lag | last moment counted |
|---|---|---|---|
| `cutoff` | 302, 303 | 506, 508 | all, all |
| `cutoff --singles` | 1,127, 1,094 | 758, 720 | 99.6%, all |
