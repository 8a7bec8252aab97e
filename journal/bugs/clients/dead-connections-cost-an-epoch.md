# A client whose connections died in silence lost an epoch's votes

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** A firewall forgot a fleet's connections. Its next vote, given 11.4 s before the cutoff, failed after 15 s, while a new process had a receipt in 0.1 s.

**Cause.** Every copy and retry used the open connections, and a silent one was given up only after 12 to 16 s.

**Fix.** A request that hears nothing for 700 ms sets off a ping. If that has no answer in a second, and a ping on a new connection has one, the old connection is closed. Its requests are sent again if they are under 4 s old, and otherwise fail over, since a server also leaves a flood unread while it serves new connections.
The second is longer while many bytes are under way, since the ping may be behind them.

**Not chosen.** A short timeout alone would send an overloaded server everything twice. The kernel's timeouts miss a proxy that acknowledges what it drops.
The first try (`63d92701`) probed on validators' own connections too, and broke a test of stalled uploads. Those are renewed after any failure already.

**Cost.** One more handshake for each connection to a server that is over a second late with its pings. [Large fleets](large-fleet-dead-connections.md) needed a further fix.

**Tests.** `a_request_on_a_connection_that_a_firewall_has_forgotten_is_answered_on_a_new_one`.
