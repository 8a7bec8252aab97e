# A late wave loses votes if its validators are too slow to read it before the cutoff

**Status:** open.  **Found by:** a tester on real processes.

**How it showed.** In the simulator, four fleets each fire through one slow validator, 2.3 s before the cutoff. Each of the four needs 2.5 s just to read
its fleet's requests. 99.5% are counted, and 11 of 30,000 get no receipt. When the same load is steady, all are counted.

**Cause.** The last requests are still in the sockets at the cutoff. Their clients ask f more validators, but so does every other client that is
waiting, and those requests are not read in time either. After the cutoff the gate sheds them, to leave room for the next epoch.

**What was tried.** [The gate no longer refuses such a wave](gate-refuses-a-late-wave.md), which raised the share from 96.7%. We also switched off
the limit on tails, the pace near the cutoff and the replacing of slow checkers, and waited longer for other lanes' copies. It stayed at 99.5%.
Lanes could stay open longer in a rush, but anyone can keep a rush going, and so delay every batch. Clients could ask others later, but one whose
validators are faulty would then miss the cutoff.

We also gave four real validators one core between them, and two waves in each epoch, 5 s and 9.7 s after its start. When the second wave joins the
first one's backlog, the door takes it for [what an overload left unread](overload-comes-back.md), and may let only 128 submissions wait.
We tried sparing from that limit every request whose epoch has not ended. These are the shares counted, in runs of two epochs that took turns.

| submissions in a wave | as it is | sparing them |
|---|---|---|
| 39,000 | 96; 95% | 92; 97; 89; 97% |
| 54,000 | 78; 90% | 81; 93% |
| 75,000 | 60; 65% | 65; 69% |

That gain is less than the difference between two runs of one program, and the limit is what keeps an overload from coming back, so we did not keep it.

While the machine was busier, we compared `81a23fb` with `80d6a43`, which is from before that limit. In 11 pairs that ran side by side, the later program counted
more in 9. In 4 pairs that took turns, with more cores for the clients, it counted 53 to 81% against 61 to 84%, and gave receipts to only 83 to 97%
against 98 to 100%. So on starved validators the limit probably costs receipts. We have no run on an idle machine.

**Test.** `a_wave_that_ends_two_seconds_before_the_cutoff_is_all_counted_by_a_slow_mesh`, in `crates/sim/tests/sim/intake.rs`.
