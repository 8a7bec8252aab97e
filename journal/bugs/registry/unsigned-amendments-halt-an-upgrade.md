# If no copy of an amendment had its signature, new disks never caught up

**Status:** fixed.  **Found by:** a tester on real processes.

**Superseded.** No unsigned copy is taken now, and the tests of taking one have become tests of refusing it. [Why](unsigned-amendments-halt-an-upgrade.md#the-last-resort-is-gone).

**How it showed.** On `b358a96`, [a stranger had rewritten the signatures](stranger-rewrites-amendments.md) of the log's amendments, and validators had copied
those. After an upgrade, a validator with a new disk stayed `behind` for good. After a rescue, so did the whole mesh.

**Cause.** [Our fix for unsigned copies](fetched-amendment-is-unsigned.md) refused them even when no other was left.

**Fix.** Once every server has been asked in turn, a copy is taken by its hash, which a final header proves.

**Cost.** That takes 1.5 s for each server. The anchor log cannot be refilled with such a copy. A liar can still plant one, if no honest server or
peer answers in all that time. We would rather have that than a validator that never votes.

**Test.** `but_one_without_it_is_taken_once_every_server_has_been_asked_for_a_better`, in `crates/protocol/src/seats/tests.rs`.

## The last resort is gone

It served only disks that a program from before the first release had spoiled, and it took three fixes and three timers. A quorum checks an amendment's
signatures before it is applied, and every fetch checks them again, so no honest disk gets an unsigned copy any more. One that has such a copy still opens and uses it.
If a network has no other left, a new disk waits until someone posts the registrar's own copy to `/v1/amendments`.
