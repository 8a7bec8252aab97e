# With agreements of 15 s, validators refused votes that they had room for

**Status:** fixed.  **Found by:** the benchmark, and the scenario of such agreements on a loaded machine.

**How it showed.** With 2.9 s more on every link, 1 to 5% of an epoch's submissions got no receipt, long after the links had slowed. The far worse first epochs had [another cause](epoch-opens-too-late.md).

**Causes.**

1. A parcel's goal was the round trip plus 200 ms, even at 6 s. Any hiccup of a processor missed that, and the window narrowed to about what had been in flight 6 s earlier.
2. The busiest lane gets more than one lead in 6 s. An open window holds four leads, and foretold no queue for the other three. So it admitted votes that it could not pack by their cutoff, while other lanes had room.
   Their clients had learned to wait 10 s, and asked nobody else in time.

**Fix.** The slack is a third of the round trip, if that is over 200 ms. Whatever is beyond the lead counts as a queue, so a vote that would miss its cutoff is refused at once, and goes elsewhere.

These are second epochs of seven simulated validators, in single runs.

| | 27,000 submitters, 16 times slower: no receipt | counted | 40,000, 4 times slower: counted |
|---|---|---|---|
| before | 191 | 99.75% | |
| the lead is a queue | 51 | 99.93% | |
| the longer slack | | | 88.3% |
| both | 0 | 100% | 100% |

Two meshes of seven real validators ran side by side, on a machine with a load average near 200. Their rooms refused 52,711 submissions before the fix, and 13,086 after it, none of them after the second epoch.

One run of 25 real validators, for three epochs, then gave every submission a receipt, and counted every timely vote.

**Not chosen.** Narrowing from what is in flight at the landing, and not at the departure, did as well on the first load. But it changes every overload too.

**Cost.** On links of 6 s, an overload may delay a batch by 2 s before the window narrows. We feared for overloads that slow the heartbeats, but five seeds of a wave with f frozen and one slow validator counted 99.81% on average, with the longer slack and without it.

A mesh that is also short of processors pays too. Seven validators and their clients shared two cores, in four pairs of runs. In the second epoch after the links slowed, 83 to 96% got receipts, against 93 to 99% without the fix.
Three pairs counted 1.3% fewer votes between them, and in the fourth the mesh took two epochs longer to recover. We guess that the earlier refusals bring more requests.
On one core the clients ran a minute late, and both programs collapsed alike.

**Tests.** `once_clients_know_that_the_links_are_slow_every_timely_vote_is_counted`, in `crates/sim/tests/sim/slow_links.rs`. `on_very_slow_links_a_small_delay_makes_no_queue` and
`what_an_open_window_holds_beyond_the_lead_is_a_queue_even_before_any_certificate`, in `crates/admission/src/window/tests.rs`.
