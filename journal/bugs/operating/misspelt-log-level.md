# A misspelt log level turned all logging off

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** With `--log warning` or `--log info,` a validator logged nothing, not even that its disk was damaged.

**Cause.** The logging library takes an unknown word for a module's name, and logs only the modules that are named.

**Fix.** Each part of the filter must end in a level. Modules that it does not name log their warnings, unless it gives
another level for them.

**Cost.** A module's name alone is no longer a filter: write `MODULE=trace`.

**Test.** `a_misspelt_log_level_is_refused` and `a_log_filter_that_names_only_modules_leaves_the_warnings_on`, in
`crates/tidemark/tests/operators/mistakes.rs`.
