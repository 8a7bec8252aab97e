# After an outage, a fleet's next run held its store for many blocks

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** An outage left 12,000 votes undecided. The next `submit --keys` proved each absent before it exited, so five of the ten runs after the outage found the store locked, and voted nothing. Three of ten did on `30db6329`, in one try.
A Python program that was run for each block sent them all again each time, which doubled the time to its own receipts.

**Cause.** [Our fix](cut-off-fleet-fails-a-counted-vote.md) kept such votes in the outbox, and a run waits for all that it resumes.

**Fix.** The store notes which votes were reported as undecided. If those are more than 16, later runs settle them in the background, 2,048 at a time, and report only their receipts.
The command gives that half a second before it exits. A vote that was never reported is still waited for.

**Cost.** A new table, in the same format `fleet 1`. Short runs clear a large backlog only bit by bit, and each reads all of it as it starts. A Python run that closes as soon as it has its receipts clears a few hundred at most. A receipt that one run finds is reported by the next.

**Test.** `no_run_waits_for_many_undecided_votes_and_only_their_receipts_are_reported`.
