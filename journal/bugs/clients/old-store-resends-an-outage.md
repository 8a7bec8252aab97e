# A fleet sent again, all at once, every vote that an outage had failed

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** `30db6329` had left 300,000 unanswered votes in a store. This release signed and sent them all as it started, and took 2.4 GB.

**Cause.** [The outbox](../../fleet-outbox.md) takes up every unreported vote, however old, and nothing limited how many were under way.

**Fix.** After their late windows, the votes of at most 1,024 keys and epochs are under way at once. Timely votes do not wait for them. It then took 0.5 GB.

**Cost.** The outbox is still read whole. A large backlog takes longer to be reported, above all if no server answers.

**Test.** `a_large_fleet_asks_for_its_old_votes_fates_a_few_at_a_time`.
