# A late wave loses votes if its validators are too slow to read it before the cutoff

**Status:** open.  **Found by:** a tester on real processes.

**How it showed.** In the simulator, four fleets each fire through one slow validator, 2.3 s before the cutoff. Each of the four needs 2.5 s just to read
its fleet's requests. 99.5% are counted, and 11 of 30,000 get no receipt. When the same load is steady, all are counted.

**Cause.** The last requests are still in the sockets at the cutoff. Their clients ask f more validators, but so does every other client that is
waiting, and those requests are not read in time either. After the cutoff the gate sheds them, to leave room for the next epoch.

**What was tried.** [The gate no longer refuses such a wave](bug-gate-refuses-a-late-wave.md), which raised the share from 96.7%. We also switched off
the limit on tails, the pace near the cutoff and the replacing of slow checkers, and waited longer for other lanes' copies. It stayed at 99.5%.
Lanes could stay open longer in a rush, but anyone can keep a rush going, and so delay every batch. Clients could ask others later, but one whose
validators are faulty would then miss the cutoff.

**Test.** `a_wave_that_ends_two_seconds_before_the_cutoff_is_all_counted_by_a_slow_mesh`, in `crates/sim/tests/sim/intake.rs`.
