# A failed write in the key folder was only a warning

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** Syncs in a validator's key folder failed. It logged warnings, stayed `ready`, and went on voting, while its record of the final batches
fell behind. That record is what gives an old data folder away.

**Cause.** We had [chosen that](../../ceremony.md#ending-an-era-in-the-key-folder) when the only record was the end of an era, since a wrong unit file would have met every
validator at the same handover. Later records copied the choice. But a validator now checks the folder at its start, and writes there in every epoch, so a
wrong unit file shows at once, and on one machine.

**Fix.** A validator stops if it cannot write any record there: that its key has voted, how far the chain is final, that an era is over, or that a rescue has lowered
the chain's end. Three writes in the data folder had the same fault, and stop it too: whether the archive is sound, whether it is being refilled, and how far it is anchored.

A share that cannot be erased still stops nothing, since stopping would not erase it. It raises an alert, and is tried again every second.

**A test that saw nothing.** The first test passed without the fix. Its disk stayed broken, so the write-ahead log stopped the validator a moment later. It now also fails single syncs.

**An attempt to break it** made a running validator's key folder read-only, and left its data folder alone. It stopped within an epoch, and named the file.

**Tests.** `so_does_one_whose_key_folder_fails` and `and_one_that_cannot_record_how_far_its_batches_are_anchored`, in `crates/tidemark/tests/disks/failing.rs`.
`a_validator_that_cannot_record_an_eras_end_stops_and_records_it_at_its_next_start`, in `crates/tidemark/tests/operators/key_folder.rs`.
