# A stranger with many addresses could evict honest clients

**Status:** fixed.  **Found by:** a review.

**How it showed.** One-byte connections from 8,192 addresses cut off clients that were waiting for receipts. With small
addresses ranked equally, 2,000 addresses cut off every reader of a stream.

**Cause.** The address that held the most lost first, so an attacker kept each of its own just below. Among equals the
stalest lost, which is whoever waits for a batch.

**Fix.** Small addresses rank equally. Among those, a connection that has had no request open for 500 ms goes before any
that has one.

**It came back** when validators began to fetch attestations from each other's APIs: 3 to 5 of 20 honest clients were evicted, even on an idle machine.
We first blamed starvation. By reading, those connections shared the clients' address, which then held more than the 64 KiB that counted as modest. That is now 512 KiB,
and the unchanged test passed three times in three.

**Cost.** A flood from 128 addresses that each keep a request open looks like so many readers. It can still make
a real reader reconnect, which loses nothing.

**Test.** All of `crates/tidemark/tests/strangers/crowds.rs`, and
`idle_connections_from_any_number_of_addresses_do_not_evict_a_client_that_waits`, in `crates/http/src/clients.rs`.
