# A validator hung if nobody read its standard error, and said that it was ready

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** Its log went to a pipe that was full. It made no more batches, while `/readyz` was 200 and its state was
`ready`.

**Cause.** Each thread wrote its own lines, and the API served the last state that the driver had published, however old.

**Fix.** One thread writes the log. The others wait for it for half a second at most, and lines beyond a megabyte are dropped and
counted. A driver that is stuck for any other reason, such as a hung disk, shows as `behind` on every route, and the clock's epoch
in its metrics goes on, so `TidemarkStalled` fires.

**Cost.** Lines are lost if the reader stays away for long.

**Test.** `a_validator_goes_on_although_nobody_reads_its_log`, in `crates/tidemark/tests/disks/stuck.rs`;
`a_validator_whose_disk_hangs_does_not_say_which_batch_is_the_latest`, in `crates/tidemark/tests/disks/away.rs`.
