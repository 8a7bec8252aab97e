# A client that asks nine validators without naming them has its first submissions sent round many times

**Status:** fixed.  **Found by:** the simulator.

**How it showed.** With such clients, `fanout` makes 141 deliveries a submission in its first epoch, 34 in the second, and under 30 from then on.
A quiet network learns more slowly, since each trial is paid for by 256 submissions. Ten real validators with 80 each in an epoch still made
36 in the third epoch, where 9 are due.

**Cause.** A validator cannot tell such a client's first request from that of a client which asks nobody else, until the copies have come.

**What was tried.** Our own client now [names them](first-fanout-multiplies-copies.md). For the others, each validator would have to tell its peers
who has come to it, and wait to hear the same from them. That would add half a round trip to the receipts of plain clients, so we did not build it.

Each validator could instead pass such a request to one lane that a hash chooses, and learn nothing. We worked that out only on paper. It needs a new message, and costs
every client that does not say `sole` a round trip. With eight liars, a third of those requests would go to a liar, and wait about 450 ms more until it became a suspect.

**Fix.** Validators do [tell each other who has come](../../crowds.md), after all. The wait is much shorter than we thought, and plain clients are spared it.

**Test.** `so_has_a_client_that_does_not_say_which_nine_it_asks`, in `crates/sim/tests/sim/intake.rs`.
