# An observer that started from a liar's URL was ready, and denied anchored batches

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** The liar gave its own URL for every server, and stopped at an old batch. The observer said `observing`,
called that batch the latest, and served a revoked key as alive.

**Cause.** It took the URLs for f + 1 validators and the anchor log, though one validator had named them all.

**Fix.** Such an observer says `behind` from 2 s after the cutoff of the first batch that it lacks, whatever its servers say.

**Cost.** It also says `behind` while an honest mesh is slow or stopped. An observer that starts from a `mesh.json` does not.

**Test.** `an_observer_that_began_with_a_url_is_not_up_to_date_on_that_validators_word`, in
`crates/tidemark/tests/disks/observer.rs`.
