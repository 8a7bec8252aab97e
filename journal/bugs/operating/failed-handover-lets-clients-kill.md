# After a failed `exec`, any reader who hung up killed the validator

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** A data folder was copied without its modes. The validator could not run its copy of the old program, went on with the new one, and died of SIGPIPE at the second reader who hung up.

**Cause.** The standard library's `exec` makes SIGPIPE fatal, and leaves it so if it fails.

**Fix.** We call `execv` through `nix`, which leaves the signal alone. A sound copy gets its mode back, and a validator [no longer goes on](new-disk-runs-the-next-release.md) with the wrong program.

**Cost.** One more dependency.

**Test.** `a_process_that_is_starting_afresh_does_not_die_of_a_broken_pipe`, in `crates/node/src/process.rs`, and
`the_next_program_does_not_run_early_on_a_disk_that_was_copied_or_replaced`, in `crates/tidemark/tests/upgrades/mishaps.rs`.
