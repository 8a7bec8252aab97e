# A fleet that fired through one validator was refused although the mesh could carry it

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** Two fleets of 20,000 submitters each fired through one of seven validators, with world round trips, 2.3 s before the cutoff.
In three runs on a busy machine 82%, 89% and 99.6% were counted. In the first, the validators used under two cores in all. The refusals were `wasted_work` and `too_many_waiting`.

**Cause.** A new connection has no credit, so its requests borrow from a fund of 4,096 until their receipts come. Requests that were queued for
the fund never used the credit that their connection earned meanwhile. And the gate's bound on memory had been halved, to two leads.

**Fix.** A queued request leaves as soon as its connection can pay for it. The gate's bound is four leads again. The same trace then had 99.8 to 100%
counted in three runs, and every submission had a receipt. On 25 validators it took [another fix](gate-refuses-a-late-wave.md).

**Cost.** Up to 50,000 submissions may wait at a desk, and not 25,000. No more work can be wasted than before.

**Test.** `a_wave_of_useful_requests_on_new_connections_is_not_refused`, in `crates/api/tests/rate_limit.rs`, and
`half_an_epochs_load_at_one_desk_is_taken_whole_if_receipts_stay_prompt`, in `crates/admission/src/window/tests.rs`.
