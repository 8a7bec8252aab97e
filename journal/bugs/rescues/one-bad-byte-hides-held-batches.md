# One bad byte, or one failed read, hid the batches in a key folder

**Status:** fixed.  **Found by:** a review, and then an independent test of suspected bugs.

**How it showed.** The anchor log was down, and every data folder was lost. In each key folder's [file of batches](../../held-batches.md), one bit had flipped in the length of a record that nobody needed.
The rescue asked for `--give-up-before`, said nothing of damage, and replaced settled batches that were whole on disk.

**Cause.** The reader took a damaged length, or any error, for the end of the file. The next write then overwrote what followed. A sweep likewise dropped whatever it failed to read.

**Fix.** After damage the reader tries each byte as the start of a frame. A frame's checksum covers its place, so nothing inside a damaged frame passes. The damaged bytes are named in a warning.
A read that fails is an error: a start, a sweep and `rescue sign` all stop on it. A batch that a sweep finds damaged is copied again from the archive.

Two more ways to lack a batch in silence went with it:

- **Batches that a validator had skipped, and fetched later, were never copied,** and a new disk copied only the last 256. The copy now keeps a list of the epochs that it lacks, and takes each as the archive gets it.
- **An older file that was copied over a running validator's was noticed only if it was shorter.** The validator now notices any change to the file's inode, length or time of writing.

**Tests.** In `crates/node/src/holding/tests.rs`: `damage_costs_only_the_items_that_it_touches`, `a_read_that_fails_is_not_taken_for_the_end_of_the_file`, the two tests of sweeps,
`skipped_batches_are_held_once_they_are_fetched` and `nor_does_an_older_file_that_is_longer`.

**Cost.** A sector of that file that never reads again now keeps the validator from starting, until its operator moves the file aside. The start then copies the batches from the data folder.
Recipes that were only in a damaged or overwritten part stay lost, and a rescue then guesses them.
