# Each reply grew its connection

**Status:** fixed.  **Found by:** a design review.

**How it showed.** A gateway's memory was still growing after 25 epochs under a crowd. By the review's arithmetic, this was over a third of it.

**Cause.** Each reply had a new `Date`, which HTTP/2 added to the connection's table of headers, up to 64 of them.

**Fix.** Replies over HTTP/2 have no `Date`. No reply may be cached, so nothing needs one.

**Cost.** None.

**Test.** `a_reply_over_http2_has_no_date_to_fill_the_connections_table_of_headers`.
