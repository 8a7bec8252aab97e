# From the cutoff to verified outcomes

## The problem

In [the field](where-the-time-goes.md), 99% of 400,000 lone clients had their outcomes 3.7 s after the cutoff with all up, and 8.1 s after it with 8 frozen. The limits are 1.1 and 1.7 s.
These steps come in series: the agreement, the count, the batch's signatures, the statement's tree, its shares, and the replies. A client whose validator has frozen since its receipt gets no reply at all.

## The server

The figures are from one machine that others were loading, in development builds. The mesh was `tidemark bench --workload wave --scale 10 --fleets 1 --spread --validators 4 --stretch-ms 100`,
so each batch had 400,000 submitters and 1.2 million votes. The lags ran from 0.5 to 1.4 s, and the longest came after the change, from digests that were sealed late. So only single steps can be compared. Each validator had two cores, and validator 0, the first favourite, was frozen at the second crest. `tidemark_stage_seconds` now has a stage `stated`.

| change | what was timed | before, ms | after, ms |
|---|---|---|---|
| The tree is hashed on all cores | the tree alone, on 1, 2 and 4 cores, in `cargo bench -p tidemark-types --bench outcomes`, twice | 199 and 236, 181 and 183, 181 | 178 and 194, 112 and 125, 79 and 88 |
| It is built from the draft that we have signed, while the signatures travel | from final to stated, with both changes. 100 of it is the shares' trip. | 282, 206, 277 | 130, 82, 138, 99, 111, 115 |
| If the favourite is down, the next pick is counted ahead | from agreed to signed, in the epoch that passed it over | 71 | 0 and 0 |

- **A share of a draft never leaves.** It waits until the ledger has a final batch with that hash, and then for that step's sync, as before. If another batch wins, the tree is built again.
- **Why 8 frozen take longer to agree.** Every step then waits for the slowest of 17. The busiest validators are also the quickest, so the favourite may well be among them. Its epoch then took 2.5 more trips here,
  and the count came after those. In the field, on full machines, that count took 0.9 s. A pick is passed over for the guess only if it has not arrived and its owner's heartbeat is overdue.
- **A moment's lapse refuses nobody.** See [the bug](bugs/clients/passing-refusal-delays-an-outcome.md).

These were not built.

| | why not |
|---|---|
| Giving a gateway the whole tree | It is 38 MB, where the proofs are 10. Building it there costs each gateway 0.2 s. |
| Fewer wake-ups in the gateway | An outcome cost a gateway about 40 µs, half of it in the kernel, and the profile was flat. Cutting and checking proofs were under 2% by name. The validator's API spent under 3 µs on each. |
| The tree before the cutoff | A late parcel or a changed majority alters leaves all over it. |
| The favourite's shortcut for its successor | It would save those trips, but the proof that only one draft can be signed rests on there being one favourite. |

*Wrong guess:* that the tree would take less work if it read the batch's rows as they are, and compared no hashes. On one core it takes as long as before. About half is SHA-256.

*Wrong guess:* that the allocator gives the tree's large arrays back at once, whatever its arena's setting. It does so only without a background thread, and we have one. The helper threads do use an arena
that keeps nothing, so they now hash into the caller's memory. That made no difference that we could see here, and is meant for virtual machines, whose fresh pages are dear.

## The client

| option | |
|---|---|
| Wait for the next vote to fail over | That was the tail. |
| The validator sends a sign before the cutoff | It is a packet less. But a busy or older validator would send none, and lose all its clients. |
| Ping after the cutoff | Nothing is taken from votes, but 70,000 packets a validator would then meet the agreement. |
| **Ping from 3 s to 1 s before the cutoff, and call from the cutoff on** | Chosen. It is three packets a client and epoch. |

- **It should start no storm.** A client that is voting, or has had a receipt in the last 3 s, does not ping, so a late wave leaves few that do. The pong has 1.5 to 3 s. A client makes f calls at most ([it was three](bugs/clients/member-stranded-among-the-frozen.md)), and its own validator
  keeps it by answering before any of those. The winner is where its next vote goes, so that handshake is not made twice.
- **A liar gains nothing.** If it answers the ping, it holds an outcome for 12 to 18 s, as before.

`tidemark bench --workload crowd --tls --spread --scale 3 --shares 0.04 --validators 7 --gateways 1 --epochs 2 --stretch-ms 30 --faulty 2:frozen --at-crest 1` has about 4,800 clients that follow a crowd's rules. Each row is one run.

| in the epoch of the freeze | outcome p99 | the slowest | given up | receipt p99 |
|---|---|---|---|---|
| without the ping | 17.5 s | 35.8 s | 32 | 4.6 s |
| **with it** | 1.1 s | 1.5 s | 0 | 4.6 s |

No vote followed that epoch. With one, the first row would have ended at the next wave.

**What went.** A client no longer learns whether its caller awaits outcomes. A member of a crowd always asks beside its vote, and so is sent a statement even if it never reads one. Others never do, and pay two packets.
Nor does it prefer the signers of its last receipt, which do not show who has frozen since. A client whose validator stops after the ping, and that does not vote again, may therefore spend one more turn on a dead one.

## Newcomers and the anchor log

In an outage, clients that had never had a receipt called the log 9,400 times a second. The obvious cure is to draw a newcomer's first turn at its start, and we did not take it.
That turn is up to 7 minutes away among 400,000. A program that starts for each vote, from a genesis whose committee has left, would never reach its turn, and would lose every vote for good.
So a newcomer's turn is drawn only when validators [prove an outage](early-sign.md), which shows that they are in office. One that f + 1 validators leave unanswered still calls the log once.

## What stands in the way

These seconds are from single runs on the older processors, which lost a fifth of their time to other tenants, and could not carry 400,000. Where there are two figures, they are for half of the validators and for the last.

| | agreed | signed | final | stated | outcome p50, p99 |
|---|---|---|---|---|---|
| 300,000, all up | 0.5, 0.6 | 0.5, 0.7 | 0.7, 1.1 | 0.8, 1.2 | 1.2, 1.7 |
| 300,000, the epoch in which 8 froze | 1.2, 1.3 | 1.3, 1.8 | 2.0, 2.2 | 2.4, 2.6 | 3.2, 4.3 |
| the same, without the burst of calls before the cutoff | 0.7, 0.8 | 0.7, 0.9 | 1.1, 1.3 | 1.4, 1.5 | 2.1, 3.3 |
| 400,000, all up | 0.7, 1.2 | 0.9, 2.4 | 1.2, 2.7 | 1.4, 3.3 | 2.1, 4.0 |
| 400,000, 8 frozen, an epoch after the freeze | 1.7, 1.7 | 1.7, 2.5 | 2.8, 3.0 | 3.3, 3.5 | 4.8, 6.5 |

- **Much of the lag with 8 frozen was the clients' own calls,** which filled the machines at the cutoff.
- **At 400,000 with all up, it is the slowest machine.** The typical validator's clients had a p99 of about 3 s. The last had lost 57% of its cores, and held over 1% of the clients, who can ask nobody else without a handshake.
- **With 8 frozen, everyone waits for that machine,** at each step of the agreement, for its count and for its tree. It signs last, so its tree is not hidden behind the signatures.
- **The replies take a second,** at 380,000 a second for the mesh. If the next wave has begun, they share the machines with it, and take several.
