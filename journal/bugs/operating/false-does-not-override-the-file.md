# A variable that said `false` did not override the settings file

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** With `keep_program = true` in `validator.toml`, `TIDEMARK_KEEP_PROGRAM=false` was ignored in silence. So was `TIDEMARK_WITHOUT_ENTRIES=false`.

**Cause.** Each flag was a plain `bool`, joined to the file's value by "or". No other setting is both a switch and in a file.

**Fix.** Both are optional, like the other flags. It costs nothing.

**Test.** `a_variable_that_says_false_overrides_the_settings_file`, in `crates/tidemark/tests/operators/mistakes.rs`.
