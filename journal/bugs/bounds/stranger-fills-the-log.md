# A stranger could fill a server's log

**Status:** fixed.  **Found by:** a review.

**How it showed.** Each odd packet, on either port, added a line.

**Cause.** The libraries for HTTP/2 and QUIC warn once for each.

**Fix.** Those two are silent, unless `--log` names them.

**Cost.** Their real errors are hidden too.

**Test.** All of `crates/tidemark/tests/strangers/logs.rs`.
