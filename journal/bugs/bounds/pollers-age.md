# Connections that kept making requests were charged more and more memory

**Status:** fixed.  **Found by:** a review of an earlier fix.

**How it showed.** Each request of a reader added to its connection's charge, up to 2 MiB. So 70 that had polled for long enough filled the budget, and the server closed connections.

**Cause.** A cached header keeps alive the buffer that it came in. The library does not say which headers it caches, so every byte was taken to be kept.

**Fix.** The server steps over the fields of each `HEADERS` frame, and counts the frames that may cache one. Whenever a connection has no request open, what it keeps is put at no more than 32 KiB for each of those, and 32 KiB besides.

**A first version fell short.** A tester on real processes showed that `ba7373a4` held for HTTP/1.1, but at most sizes not for HTTP/2: of 400 such pollers, 71 were closed, just as on `30db6329`.
It counted a `HEADERS` frame that was split between two reads as caching, and about one in each 8 KiB is. So did any value of over 254 bytes. The parser now keeps its place between reads, and takes values of any length that fits a frame.

**That left two cases.** A poller still grew to about 160 KiB, and a connection that always had a request or a stream open aged as before.

**The second fix** removed the parser. A connection that outgrows its slot while memory is scarce is [asked to reconnect](../../serving.md#slots), and its open requests are still answered.

**A third** brought back a smaller parser, since the second made a client that only repeats one request reconnect, which `20459948` did not. A block of up to 2 KiB is put together across reads,
and is not charged if it adds nothing to the cache. Its first version charged a block that was split, and so repeated the mistake above, although the old test passed.

**Tests.** `a_connection_that_keeps_making_requests_does_not_outgrow_the_budget`, `nor_does_one_whose_headers_are_cut_between_two_reads`, `a_client_that_keeps_making_requests_loses_none_however_small_the_budget` and `nor_does_one_that_always_has_a_request_open`, in `crates/http/tests/honest_clients.rs`.
