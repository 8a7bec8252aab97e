# A fleet that was cut off or asleep failed a counted vote

**Status:** fixed.  **Found by:** testers on real processes, three times.

**How it showed.** Its link went down between a vote and the receipt, and returned after the late window. The vote ended in an error, and no later run mentioned it.

**Cause.** The last try's failure was taken for the vote's end, although it says nothing of an earlier try.

**What we got wrong at first.** `77a9a7c8` added a try after the window, and listed the answers to doubt. Testers found two more: silence at that try too, and `no_quorum`.
By reading we found another three: a key's file that had been removed, a key that an amendment had added and another had taken away, and a refusal that came before the vote's batch was final.

**Fix.** One rule, in `crates/client/src/fleet/unheard.rs`. Unless its only try was refused for good, a vote that was sent leaves the outbox only once its fate is proved, or the servers have lost or deleted the entries.
Until then it is reported as undecided. The running fleet goes on asking, eight fates at a time. It drops the votes that are absent, and saves the receipts of the rest, which the next run reports.

| option | why not |
|---|---|
| report nothing until the fate is known | in an outage `wait()` would never return, and a run would never exit or let go of its store |
| leave it all to the next run | each outage would add its every vote to that run's burden, and servers may have pruned the batches by then |

**Cost.** A read for each vote that an outage failed, and up to 2 s more before its report. A fleet remembers 500,000 such votes, in about 50 MB, and leaves any more to the next run.
Runs that begin during an outage take longer, as each tries those votes again. A repeated vote that is refused after its epoch's end gets its error only when its late window has closed.

**Tests.** `a_running_fleet_gets_the_receipt_of_a_counted_vote_once_an_outage_is_over` and the three after it, in `crates/client/tests/many_keys/fates.rs`, and
`a_resumed_vote_gets_its_receipt_although_the_registry_no_longer_has_its_key`. On real processes, in `tests/known`: `cut-off-fleet-fails-a-counted-vote.py`,
`longer-cut-still-fails-a-counted-vote.py` and `counted-vote-fails-without-a-quorum.py`.
