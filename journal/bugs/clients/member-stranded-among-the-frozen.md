# A crowd's member that met several frozen validators waited minutes for its outcome

**Status:** fixed.  **Found by:** trials in the field.

**How it showed.** Among 300,000 lone clients with 8 of 25 validators frozen, 2 to 14 in each run held a receipt, and had no outcome 36 s after the last cutoff. The mesh was idle by then.
In five runs, about 90 others had theirs after 12 to 18 s, 3 after 28 to 36 s, and 44 were given up.

**Cause.** A member whose validator answered no ping made three calls. For 1.7% of them all three were frozen too. With no next vote, such a member waited 12 to 18 s for its turn, and spent that on a validator
drawn at random, which is frozen 7 times in 24. The next turn came after 24 to 36 s. An outcome of that age also waits for a turn at the anchor log, which is up to 75 s among so many.
That predicts 29% of them past the 18 s, and 35% were. A member whose validator froze after the one ping had only those turns.

**Fix.** It calls one more each second until it has tried f + 1, of which one must be up. And it looks again every 12 s while it waits, at the same point of the usual epoch.

| option | |
|---|---|
| **Call on to f + 1** | Chosen. By arithmetic, 0.3% of the displaced need a fifth call, and 0.05% a sixth. The worst case is 8 s. |
| **Look again each usual epoch** | Chosen. A member that votes in each epoch pings then anyway, and its waits share one ping. |
| Ping as soon as the batch is overdue | Not built. It would save up to 9 s after a late freeze, but the whole crowd would ping in the next wave, when pongs are slowest and a late one starts calls. |
| Ask another after a gateway's `recovering` | Not built. Validators give a whole crowd the same code after an outage. A member behind a live gateway therefore still waits for its next vote, or its turn. |

**Cost.** A member that nobody answers makes 8 calls among 25 validators, where it made 3, and repeats them every 12 s. They end at the first pong, answer or vote. The field has not measured that.

**Tests.** `a_member_whose_first_eight_choices_are_frozen_gets_its_outcome_without_another_vote` and `a_member_whose_validator_freezes_after_the_ping_spends_no_turns_on_the_frozen`.

## The outcomes given up after an outage had another cause

After an outage of three epochs, the load gave up on 32,000 and 33,000 outcomes, nearly all that the first lost epoch owed. That batch was final 31 s after its cutoff, and the load waits 36 s.

*Wrong guess:* that this was only the load's deadline. Five seconds are enough for a whole crowd's outcomes, but these came at an even 320 to 400 a second. They were over 20 s old, so each waited for
[its turn at the anchor log](../../patient-outcomes.md), drawn from 75 s. The load saw the first 5 s of that, and we did not watch the rest arrive. The wait keeps a replaced committee from being believed, so it stays.
It is sized for all voters, though only a tenth held such an outcome. A client cannot know that share.
