# Behind a cache, an anchored batch was "not final yet"

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** Behind a caching proxy, a reader was told that an anchored batch was not final, and a restarted anchor log took nothing for 88 s.

**Cause.** Our replies did not say how to cache them, so the proxy kept a refusal and went on serving it. It also held streams back in its buffers.

**Fix.** Every reply says `Cache-Control: no-store`. A stream also says `no-transform` and `X-Accel-Buffering: no`. Even a final batch may not be kept,
since a rescue can replace it.

**Cost.** A cache takes no load off a server. An observer does that.

**An attempt to break it** sent 855 requests, good and bad, by five methods to every route of a validator, an observer and the log. Every reply said `no-store`.

**Tests.** `crates/http/tests/proxies.rs`.
