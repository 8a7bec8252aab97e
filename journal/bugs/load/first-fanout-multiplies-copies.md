# The first submissions of a client that asked nine validators were sent round many times

**Status:** fixed.  **Found by:** the simulator.

**How it showed.** Under `fanout`, the first epoch made 141 deliveries a submission, and the second 34. The target is 30.

**Cause.** A validator learned whom else a submitter asks only by seeing the copies. Until then it had to pack, since it might be the only one that was asked.

**Fix.** A request can name the validators that it goes to, with the header `Tidemark-Crowd`, and the Rust client does. (The Python client never asks several at once.)
They rank themselves as they do for a crowd that they have learned, and all but the first wait for its copy. The first epoch now makes 26.5 deliveries.
The name holds for that request alone, so a false one delays nobody else. If the first is faulty the others pack after a short wait, or at the cutoff.
[A client that names nobody](unnamed-crowd-multiplies-copies.md) is treated as before.

On 25 real validators, a tenth of `fanout` made 27.6 deliveries in its first two epochs. The whole of it made 77 to 110, on a machine that other
work had loaded to two to four times its cores. Receipts there took seconds, and a copy that is seconds late is not waited for. We have no run of it on an idle machine.

**Cost.** One more optional header. The first epoch's receipt p99 rose from 300 to 510 ms, which is what later epochs had already.

**Test.** `a_client_that_asks_nine_validators_has_its_first_submissions_sent_round_about_once` and
`a_client_that_names_its_crowd_loses_no_vote_to_the_faulty_validators_in_it`, in `crates/sim/tests/sim/intake.rs`.
