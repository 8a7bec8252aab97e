# One stranger could keep rescued validators `voting`

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** After a rescue with `without_entries`, one address sent 70 malformed requests at a time to each `/v1/wanted`. All four validators stayed `voting`,
and refused an old anchored batch, to the end of the run. Without the stranger they were `ready` after 20 s.

**Cause.** [The wait for entries begins again](flood-outlasts-the-wait-for-entries.md) whenever an offer finds no turn, even if it is junk, and waited only behind its own address's.

**A failed try.** `293e0cfb` deleted the rule, since entries that were given up are now [taken back](observer-returns-too-late.md). The stranger lost its hold. But a validator
could then say `ready` before a crowded-out observer's entries were in, and that observer might be destroyed on its word. We had promised otherwise, so we undid it.

**Other ways.** Two other cures were weighed, and neither was built. Not counting an address that crowds itself would give up, for good, the entries of an observer that shares
a proxy with strangers. Not counting malformed bodies would only make the stranger send well-formed junk, and telling that from a real offer is the work that the turns ration.

**Fix.** The route is gone, and servers only pull. A validator lists observers under `observers`, and asks them as it asks retired validators, both for what it lacks and for what it has given up. A stranger has nothing to crowd.
That also removed the uploads in pieces, their queue, and five timers.

**Cost.** An observer no longer gives entries back by itself. Operators must list it, at a URL that validators can reach, and `tidemark status` says so. If they give the entries up first, listing it later still brings them back.
An observer of an earlier release gets `wrong_method` for its offers, and can be listed like any other.

**Tests.** `junk_does_not_reach_the_protocol_and_so_cannot_put_off_the_end_of_the_wait_for_entries`, in `crates/node/src/api/tests/wanted.rs`. In `crates/tidemark/tests/disks`,
`entries_that_only_an_observer_has_come_back_after_every_disk_is_lost` and `an_observer_that_was_away_when_its_entries_were_given_up_still_gives_them_back` now list their observer.
