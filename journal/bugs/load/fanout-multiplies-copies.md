# Clients that always asked nine validators had each submission delivered over 100 times

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** The workload `fanout` made 135 deliveries a submission over 25 epochs. The least is 24, and the target 30.

**Cause.** Before a validator waits for another lane of a submitter's crowd, it pays for a trial from a small budget. It paid for each submission,
but was repaid for each submitter. A request has about three submissions, so the budget ran out, and few crowds were ever proven.

**Fix.** One trial covers all that a submitter sends. In the simulator, successive epochs make 141, 34 and 27.5 deliveries. On seven real
validators, where the least is 6, they made about 7 to 8 from the third epoch on. [The first epoch](first-fanout-multiplies-copies.md) needed another fix.

**Cost.** None that we measured.

**Test.** `a_client_that_always_asks_nine_validators_has_its_submissions_sent_round_about_once`, in `crates/sim/tests/sim/intake.rs`.
