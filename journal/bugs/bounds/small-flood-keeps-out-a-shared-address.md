# A small flood still kept out honest clients that shared one address

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** A stranger sent junk over 8 connections. From another address came 60 good requests at once, and then 30 a second, each of 12
submissions and on a new connection. Of those 240 later requests, 234 were refused as `busy`.

**Cause.** [Our first fix](small-flood-keeps-out-large-requests.md) served the address with the fewest requests waiting. Once the honest address
had more than the flood, it got nothing, so its requests waited and kept its count up.

**Fix.** Each address has one place in the side fund's queue, so the addresses take turns. At first a turn was one request. A tester then
mixed in the largest requests, and had 124 of 150 honest ones refused. So the turns now go by size, and each address gets an equal share of the work.

**Cost.** None. [Each further address that floods](many-addresses-keep-out-large-requests.md) still takes a share.

**Test.** `nor_does_it_keep_out_many_clients_that_share_an_address` and the test after it, in `crates/api/tests/rate_limit.rs`.
