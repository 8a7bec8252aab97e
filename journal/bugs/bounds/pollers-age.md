# Connections that kept making requests were charged more and more memory

**Status:** partly fixed.  **Found by:** a review of an earlier fix.

**How it showed.** Each request of a reader added to its connection's charge, up to 2 MiB. So 70 that had polled for long enough filled the budget, and the server closed connections.

**Cause.** A cached header keeps alive the buffer that it came in. The library does not say which headers it caches, so every byte was taken to be kept.

**Fix.** The server steps over the fields of each `HEADERS` frame, and counts the frames that may cache one. Whenever a connection has no request open, what it keeps is put at no more than 32 KiB for each of those, and 32 KiB besides.

**A first version fell short.** A tester on real processes showed that `ba7373a4` held for HTTP/1.1, but at most sizes not for HTTP/2: of 400 such pollers, 71 were closed, just as on `30db6329`.
It counted a `HEADERS` frame that was split between two reads as caching, and about one in each 8 KiB is. So did any value of over 254 bytes. The parser now keeps its place between reads, and takes values of any length that fits a frame.

**What is left.** A poller still grows to about 160 KiB. So a full budget holds some 900. A connection that always has a request or a stream open ages as before, as does a client that caches each new path. Such a client reconnects when it is closed.

**Tests.** `a_connection_that_keeps_making_requests_does_not_outgrow_the_budget`, in `crates/http/tests/honest_clients.rs`, where `nor_does_one_that_always_has_a_request_open` is expected to fail.
`requests_that_cache_nothing_do_not_add_up_wherever_a_read_ends` and `but_padded_requests_add_up_if_each_caches_a_header` are in `hidden_costs.rs`.
