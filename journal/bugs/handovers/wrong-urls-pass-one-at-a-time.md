# Every validator could be moved to a wrong URL, by one amendment each

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** Four amendments each put `https://` before one validator's plain port, and `ceremony join` applied them all.

**Cause.** [Our check](wrong-urls-lock-everyone-out.md) counted only the URLs that one amendment changes.

**Fix.** It also counts those from earlier amendments at which a validator does not answer.

**Test.** `more_than_f_validators_are_not_moved_to_urls_that_lead_nowhere`, in `crates/tidemark/tests/operators/urls.rs`.
