# Liars that filled their lanes while a validator was away made resuming take minutes

**Status:** fixed.  **Found by:** a review.

**How it showed.** Eight liars filled their lanes with replays in three epochs, while one honest validator was cut off, and never voted.
After the healing the mesh took 55 to 273 s to resume. The promise is 24 s.

**Cause.** The lanes take 14 s on the returning validator's link. Answers queued there, its pulls timed out, and it asked f + 1 holders for
copies. It also checked every submitter's signature, which takes one core up to 34 s.

**Fix.** Such a lane is now [hauled](../../../crates/protocol/src/epoch/hauls.rs): one answer at a time, from one holder after another, and
only as far as a certificate covers it. Two earlier tries failed. Putting off every timeout whenever a full answer came took 135 s when
senders share the link, and let liars raise the lag to 7.3 s with no partition at all. Hauling without certificates, from wherever the last
answer ended, took 62 s once work was charged for, and 175 s when liars answered with the start of each lane.

| the scripted run, with links of 200 Mbit/s | before | now |
|---|---|---|
| one validator away | 55 s | 14.3 s |
| the senders share its link | 60 s | 14.2 s |
| liars offer the lanes and never answer | 60 s | 14.6 s |
| liars answer slowly | 84 s | 17.7 s |
| it was given another first parcel of each lane | 273 s | 14.3 s |
| the same on two cores, and it knows none of the signatures | not run | 15.4 s |
| the same with eight away, and liars that answer slowly | not run | 22.0 s |
| forks of only one lead, on two cores | 45 s | 6.5 s |

Short lanes have no certificate, and were slow because each copy was checked, as was each answer that did not connect. Neither is now.

**Cost.** A heartbeat grows by four bytes for each lane and open epoch, and there is one new message. The time still grows with
`lane_submissions`, and on a slower link. The liars [can now fill only half as much](flooded-links-slow-resuming.md). A genesis with `lead_parcels` over 256 [got no hauls](long-leads-get-no-hauls.md).

**Test.** Those in `crates/protocol/tests/stalls/full_lanes.rs`, `trickles.rs` and `hauls.rs`.
