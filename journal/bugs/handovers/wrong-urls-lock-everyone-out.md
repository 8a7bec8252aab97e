# An amendment with URLs that led nowhere locked every client out

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** The operators moved their APIs, and all wrote `https://` before a plain port. The amendment was applied. Clients then called only the wrong URLs, and so did the command that would have handed in a correction.

**Cause.** The check before submitting asked a sitting validator at its old URL.

**Fix.** It also asks at each new URL. If more than f of those do not lead to their validators, `ceremony join` waits, and `amend submit` refuses and names them. Up to f may still move after the amendment.
URLs from earlier amendments count too: at first they did not, and a tester on real processes moved all four wrongly, one at a time.
Validators do not check this, since one of them may not reach a URL that clients can, and a quorum has signed for these.

**Cost.** To move more than f at once, operators must open the new URLs first, or give `--allow-benching`.

**Test.** `more_than_f_validators_are_not_moved_to_urls_that_lead_nowhere`, in `crates/tidemark/tests/operators/urls.rs`.
