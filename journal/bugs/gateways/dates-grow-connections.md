# Each reply grew its connection

**Status:** fixed.  **Found by:** a design review.

**How it showed.** A gateway's memory was still growing after 25 epochs under a crowd. By the review's arithmetic, this was over a third of it.

**Cause.** Each reply had a new `Date`, which HTTP/2 added to the connection's table of headers, up to 64 of them.

**Fix.** The header is marked as never to be indexed. We first left it out, but clients now hold their votes by it.

**Cost.** Each reply spells its date out, in about 25 bytes.

**Test.** `the_date_of_a_reply_over_http2_is_kept_out_of_the_connections_table_of_headers`.
