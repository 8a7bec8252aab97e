# Two settings were refused with a false cause, and a summary replaced a link

**Status:** fixed.  **Found by:** an independent test of the commands.

| how it showed | cause | fix |
|---|---|---|
| `gateways = […]` at the end of `validator.toml` gave "invalid type: sequence". | It fell under `[peers]`, and only a text there got the advice to move it. | Any wrong line under a table names that table. |
| `--limit compute_ms=N` was "no limit" while that was 0. | A second copy of `LimitSetting` looked the name up in JSON, which leaves out a zero. | The copy is deleted. |
| `genesis --summary /dev/stdout` printed nothing, and as root replaced the link. | A pipe passed for an empty file, and was renamed over. | The command refuses a link. No command replaces a pipe or a device any more. |

**Tests.** `only_a_plain_file_is_replaced`, `a_summary_that_was_only_saved_again_is_the_same_summary`, and the row for `appended.toml` in `crates/tidemark/tests/operators/settings.rs`.
