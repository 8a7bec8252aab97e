# A silent validator made a vote late that was sent 5 s early

**Status:** partly fixed.  **Found by:** the model of failover.

**How it showed.** With queues of 2 s and a frozen first validator, 400 of 600 votes were late: all but each client's first.

**Cause.** A client that knew of the queues waited 1.75 times their length before it sent a copy, however near the cutoff was.

**Fix.** If it has been told of queues, and they take 1.4 s or more, its first copy leaves in time to pass one. None of the 600 is then late.

**What failed.** `27e30aba` (`attempt/failover-timing`) has these. In a spell of slow links, a vote may be packed 1.02 times on average.

| in time for the cutoff, ask | late, of 600 | packed on slow links |
|---|---|---|
| f + 1, always | 0 | 1.72 |
| f + 1, if waits are long and the first has had nearly its usual time | 0 | 1.54 |
| one more, likewise | 0 | 1.07 |
| one more, with 350 ms to spare, if the first has had all its usual time | 3 | 1.022 |

**Cost.** In a mesh with long queues, votes that are sent in a certain second or two send one copy early.

**Since then,** [each copy gets a third of the time that is left](../../one-rule.md), so a second frozen validator makes no vote late either.

**In a large crowd,** a client that had found f + 1 slow asked only two at a time, so two silent validators made its vote late. [That limit](../../one-handshake.md#two-silent-validators) now
applies only once a vote has missed its cutoff.

**What is left.** The vote is still late if the wait is due to slow links. With less than two waits left, only a copy
that leaves before the first validator could have answered would help, and every honest wave would pay for those.

**Tests.** `a_client_that_knows_of_long_queues_leaves_a_frozen_validator_in_time_for_the_cutoff`, `it_does_so_too_if_its_copy_goes_to_another_that_is_frozen` and `two_silent_validators_make_no_vote_late_although_many_have_been_slow`.

**Expected failure.** `and_so_does_one_whose_long_waits_are_due_to_slow_links` shows what is still open.
