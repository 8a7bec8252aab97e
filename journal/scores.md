# A day's score for 2,000 keys

**The problem.** Asking for each vote's fate would have taken a Python fleet nine processor-hours for a day. The goal was
two minutes at the rated load, which is 7,200 batches of 120,000 entries.

| option | a day's download | what a server can withhold |
|---|---|---|
| a server adds up the scores (not built) | kilobytes | anything, since nothing is proved |
| a proof for each of 43 million votes (not built) | over 40 GB, by arithmetic | nothing, but the fleet must have kept every vote |
| only the Merkle pages with the fleet's entries (not built) | with one key in 20, about 56% of all pages | any vote: entries are sorted by project, so nothing shows that a key has no other |
| **whole batches** | 557 kB each, so 4.0 GB | only a whole batch, which another gives, or the call fails |

**The roofline** for two minutes is 270 Mbit/s and one core, since the command spends 16 ms of processor time on a batch.
One key costs as much as thousands. Only a second commitment in the header, sorted by submitter, would change that.

**The design** (`client/src/scan.rs`). Up to 32 batches are under way, each from the least burdened validator, and are
verified on other threads. They are added up in any order, so a slow server holds up no others. No request is hedged,
since copies would only choke a full link. The rule that narrows the window on a slow link was not tried on one.

**Measured** with `examples/score_speed.rs`, whose 25 stand-ins serve from memory over loopback. A real batch of 127,670
entries took 584 kB. On an idle 32-core machine, a release build scored the day in 8.4 to 9.2 s (six runs). The rest
are single runs of the debug build, with load averages of 80 to 250.

| | 1 key, 1 epoch: Rust, command, Python | 2,000 keys, 720 epochs |
|---|---|---|
| no faults | 0.06, 0.40, 0.88 s | 3.2, 3.4, 5.1 s |
| 100 ms for each reply, and 8 validators hung | 2.3, 4.7, 3.1 s | 7.1, 9.4, 9.4 s |
| the same, greeting all validators first | 0.76, 1.3, 1.8 s | 10.5, 13.3, 13.7 s |

Rust's times leave out starting a process and reading the genesis. The greeting closed the worst gap, which was 2 s for
each hung validator that a small count met. The load average was 255 in the last row and 84 in the one before, which
probably explains its larger times. A whole day took 74 s under those faults.
