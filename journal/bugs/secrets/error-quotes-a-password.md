# An error printed the password of a URL that was in the wrong setting

**Status:** fixed.  **Found by:** a review, and then a tester on real processes.

**How it showed.** It took a password that began with a digit and had a space.

**Cause.** The filter took that for a port, followed by prose.

**Fix.** The two cannot be told apart, so all that could be a login is hidden, up to the line's last `@`.

**Cost.** An error that has a URL with a port, and later an unrelated `@`, loses the words between them.

**Test.** `an_error_shows_no_password_that_looks_like_a_port_and_prose`, in `crates/types/src/api/url.rs`.
