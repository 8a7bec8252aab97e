# `audit --other-traffic` passed a batch that lists a stranger

**Status:** fixed.  **Found by:** a review of the tests that had changed.

**How it showed.** By reading. With that flag, a batch could list a submitter's number that no registry has.

**Cause.** The flag once excused only the genesis's submitters, and so blamed those that an amendment had added. It was then made to excuse every submitter that the load did not play.

**Fix.** A record holds the registry's amendments, and the flag excuses only those who have a key in that epoch's registry.

**Cost.** One more file in a record, `amendments.json`. An older record opens without it.

**Test.** `other_traffic_is_excused_only_if_its_submitter_is_in_that_epochs_registry`.
