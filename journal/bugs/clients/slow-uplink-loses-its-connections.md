# On a slow uplink a client gave up sound connections

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** At 160 kbit/s, 180 of 1,000 votes were late, and four times the bytes were sent.

**Cause.** The probe of silent connections (`63d92701`) took each to send 128 kB/s. A ping waited behind the votes, the new connection answered first, and all was sent again.

**Fix.** It takes them to send 1 kB/s, and counts cancelled requests too.

**Cost.** A fleet with kilobytes under way no longer finds a [dead connection](dead-connections-cost-an-epoch.md) early.

**Tests.** `a_connection_whose_ping_waits_behind_a_slow_upload_is_kept`.
