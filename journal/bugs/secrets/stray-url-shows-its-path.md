# With `--rpc` forgotten, `relay` printed its endpoint's key

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** The error about an unexpected argument quoted the whole URL, and providers put their key in its path.

**Cause.** Errors hide a URL's password and query, but show its path, which for our own servers is no secret.

**Fix.** Of a URL that is no option's value, the path is not shown. It costs nothing. A first try hid the host too, which an existing test rightly wants named.

**Test.** `no_command_prints_a_password_even_one_in_the_wrong_place`, in `crates/tidemark/tests/operators/passwords.rs`, has that line too.
