# A backup that was copied over a data folder made a validator serve replaced batches for good

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** The backup held batches that a rescue later replaced. The folder had newer batches, in a file that the backup did not
overwrite. The validator served six replaced batches, and turned the true ones down.

**Cause.** A start asked only of the newest batch whether a rescue had replaced it.

**Fix.** It also looks at the first batches that it holds after each rescue, and drops those that were replaced. The true ones are then fetched.

**Cost.** One more read at a start, for each rescue. If that read fails, the start goes on: our first fix let one bad sector stop it for good.

**Test.** `replaced_batches_that_a_backup_brings_back_are_dropped_and_the_later_ones_are_kept`, in `crates/history/src/history/tests.rs`.
