# A test's liar could withhold the batch before the gaps

**Status:** fixed.  **Found by:** a run of the tests.

**How it showed.** The set-up of a test gave up waiting for its liar to be ten batches ahead, in 3 of 36 runs. In each, the liar was one batch ahead, for good.
[An earlier change](test-liar-withholds-too-soon.md) had not cured this.

**Cause.** The liar stopped serving batches as soon as it signed the gaps. Its peers might still lack the batch before those, so they never signed the gaps.

**Fix.** It keeps its signatures on the gaps to itself as before, but stops serving only once the gaps are final there. That takes its peers' signatures, so by
then they lack nothing earlier. No assertion or time changed.

**Cost.** None. The system is as it was.

**Test.** `nor_do_they_if_the_liar_shows_the_last_gap_and_gives_only_an_earlier_one`, in `crates/tidemark/tests/disks/handovers.rs`.
