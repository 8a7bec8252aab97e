# A validator that was cut off across one cutoff denied that batch as it rejoined

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** For as long as it took to fetch the batch, it was `ready` and said `not_final`, although the batch had been
anchored 9 s before.

**Cause.** Only lacking more than one batch counted as being behind, since every validator lacks the newest for a moment.

**Fix.** One overdue batch counts too, unless the process knew less than a second ago that it lacked none.

**Cost.** A validator that is always more than a second after the others, in a mesh whose lag is over 1.5 s, says `behind` for
that time.

**Test.** `a_validator_that_was_cut_off_across_one_cutoff_is_behind_until_it_has_that_batch`, in
`crates/protocol/tests/eras/histories.rs`.
