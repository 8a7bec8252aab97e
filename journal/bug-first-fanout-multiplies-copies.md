# The first submissions of a client that asks nine validators are sent round many times

**Status:** open.  **Found by:** the simulator.

**How it showed.** Under `fanout`, the first epoch makes 141 deliveries a submission, and the second 34. The target is 30.

**Cause.** A validator learns whom else a submitter asks only by seeing the copies. Until then it must pack, since it may be the only one that was asked.

**What was tried.** Nothing. A cure needs the request to say which validator should pack first, which is a change to the API.

**Test.** `a_client_that_asks_nine_validators_has_its_first_submissions_sent_round_about_once`, in `crates/sim/tests/sim/intake.rs`.
