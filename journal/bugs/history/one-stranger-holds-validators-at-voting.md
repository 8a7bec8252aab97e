# One stranger could keep rescued validators `voting`

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** After a rescue with `without_entries`, one address sent 70 malformed requests at a time to each `/v1/wanted`. All four validators stayed `voting`,
and refused an old anchored batch, to the end of the run. Without the stranger they were `ready` after 20 s.

**Cause.** [The wait for entries begins again](flood-outlasts-the-wait-for-entries.md) whenever an offer finds no turn, even if it is junk, and waited only behind its own address's.

**Fix.** That rule is deleted. It was made when entries were given up for good, but validators have since learned to [take them back](observer-returns-too-late.md).
So an observer that is crowded out loses only time, like one that is away.

We had weighed not counting an address that crowds itself, or malformed bodies. A stranger can get round both.

**Cost.** Under a flood from many addresses, a validator may say `ready` before an observer's entries are in, so keep the observer while they are wanted.
Anyone who announces an offer can still put the end off, but for half an hour at most.

**Test.** `junk_that_finds_no_turn_does_not_put_off_the_end_of_the_wait_for_entries`, in `crates/node/src/api/tests/wanted.rs`.
