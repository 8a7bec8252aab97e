# On very slow links, no validator ever named the latest batch

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** With round trips of 6 s, `latest` was always refused as `recovering`.

**Cause.** A confirmation takes a round trip. It used to expire after 3 s, and then a read waited at most 4 s for a new one.

**Fix.** A read waits for two round trips to a quorum, if that is longer.

**Cost.** On such links a refusal takes that long too. A request for outcomes still does not wait there for a batch that is yet to come.

**Test.** `on_slow_links_a_read_waits_for_as_long_as_a_confirmation_takes`, in `crates/node/src/api/tests/denials.rs`.
