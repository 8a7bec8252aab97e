# A large fleet lost an epoch's votes when a firewall forgot its connections

**Status:** fixed.  **Found by:** a review.

**Cause.** A ping may wait behind an upload, so [each kilobyte under way](slow-uplink-loses-its-connections.md) gave it another second. A large fleet took 13 s to give a connection up.

**Fix.** When more than a kilobyte is about to be under way on a connection that was used before, a ping goes ahead of it. That ping waits behind nothing much, so its silence tells within 2 s.

**Cost.** A ping for each burst. On the tester's slow uplink, all 1,000 votes were still backed, on the first four connections.
A connection that dies in the middle of an upload, after that ping was answered, still looks like a slow one.

**Test.** `so_are_a_large_fleets_requests`, in `crates/client/src/connection.rs`.
