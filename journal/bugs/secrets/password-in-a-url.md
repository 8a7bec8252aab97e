# A password in a URL was shown everywhere, and sent nowhere

**Status:** fixed.  **Found by:** a review, with the anchor log behind a proxy that wanted a password.

**How it showed.** Nothing was anchored, and the password was in each validator's log and in `tidemark status`. Looking for the rest of the kind found it
in `/v1/directory`, in `--help` (which printed the environment's values), in a parser's errors, and in `amend draft --address`, which would have put it in a batch for ever.

**Cause.** A URL was a string. The HTTP library ignores its user part, and everything else printed it.

**Fix.** The type `Url` leaves the user and the password out of every printed or serialized form, and a `Server` sends them by Basic authentication.
A client that starts from one URL lends its password to published URLs of the same origin only. An amendment's URL may have none.

**What the first fix missed.** The password was not sent by `rescue submit`, by an observer that fell back on its saved addresses, or to a URL of the same
origin that a handover published. A parser's error still quoted one that had a space in it, or no scheme before it. A token in a query was
printed. Such a URL never worked, since routes are appended to it, so it is now refused.

**What the second missed.** `--help` still printed the variables that were not meant for a URL, such as `TIDEMARK_GENESIS`. It now prints no variable's value, in any
command. Of 130 tries with odd passwords, 11 were quoted in an error, all in the wrong place: with a space and a quote, with a space after `HTTP://`, or so long that the
error was cut before the `@`. Those are hidden now. One that begins with a digit and has a bare space [was still quoted](error-quotes-a-password.md), since it read as a port and some prose.

**Options.**

- Refusing such URLs is safe, but leaves no way through such a proxy.
- A URL parser takes `https://me:12/34@host` for the host `me`, and prints the rest as a path. So `Url` hides all before the last `@`, and a URL that can be read both ways is refused.
- Filtering the log's text misses JSON and whatever is published. It is kept only for a command's last error, where a parser may quote any setting.

**Weak spot.** Between a `Directory` and a `Server`, lists of URLs still travel as strings, also through the protocol's setup. Nothing prints those today.

**Tests.** `crates/tidemark/tests/operators/passwords.rs`, and `crates/types/src/api/url.rs`.
