# Replies that were left unread stalled all of a client's other requests to that server

**Status:** fixed.  **Found by:** a review.

**How it showed.** With three streams open and unread, every other request of a Rust client to that server timed out. So did
long batches that waited for memory, and the news of an era for which large replies were waiting. In Python it took 64 streams,
or 64 such replies.

**Cause.** In Rust all requests shared one HTTP/2 connection, on which a server may send 5 MiB that nobody has read. In Python
they shared 64 connections. An observer opens no streams, and reads every reply at once.

**Fix.** In Rust each stream has its own connection. A long batch that must wait for memory is dropped, and asked for again.
News of an era that takes over half a second is also asked for on a new connection. In Python, streams and news have their own pools.

**Cost.** A connection for each stream, and 8 MiB read twice for each batch that had to wait.

**Test.** The three in `crates/client/tests/hostile/unread.rs`, and `test_many_streams_from_one_server_hold_up_no_other_request`,
in `clients/python/tests/test_one_liar_more.py`.
