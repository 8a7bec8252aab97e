# A setting at the end of the file was ignored

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** A newcomer added `data_dir` at the end of `validator.toml`, and its data went to the default folder.

**Cause.** In TOML, every line below `[peers]` belongs to that table. Unknown names are allowed there, since they may be
validators that have left or have yet to join.

**Fix.** Each value under `[peers]` must be a `host:port`, and no name there may be one of the two settings whose values
have that form.

**Cost.** None.

**Test.** `a_setting_below_the_peers_is_not_taken_for_a_peer`, in `crates/tidemark/tests/operators/mistakes.rs`.
