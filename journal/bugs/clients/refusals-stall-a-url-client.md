# One retired project cost a fleet its other votes, if it started from a URL

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** With 40,000 submitters in amendments, 25% to 75% of 2,000 keys' votes for live projects were not counted.

**Cause.** To prove each key's refusal, the client asked every server for a header and built the whole registry again: 35 ms a key.

**Fix.** The schedule is read once in each epoch and era, and the last few registries are kept by their editions.

**Cost.** The memory of up to four registries.

**Tests.** `many_refusals_are_proved_by_one_reading_of_the_registry`.
