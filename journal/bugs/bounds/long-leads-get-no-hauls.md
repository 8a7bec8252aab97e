# With larger limits or slower links, liars' full lanes make resuming slow

**Status:** open.  **Found by:** a review of [an earlier fix](full-lanes-slow-resuming.md).

**How it showed.** With `lead_parcels` over 256, a validator that had been cut off fetched full lanes by ordinary pulls. The mesh then missed the promise to resume in two epochs.

**Cause.** A haul's answer proves that a certificate covers it, with up to one header for each parcel of a lead. It could have only 256, so longer leads got no hauls.

**What was tried.** In `1c272873` the proof could have as many headers as a lead has parcels, and the mesh resumed in time where it had taken 39 s. We undid it.
`30db6329` takes such a proof for a fault, so in a rolling upgrade it would blame honest peers. The change must wait for the next format between peers.

**What is left.** A validator must fetch all that has a certificate, so the time grows with `lane_submissions`, and on a slower link.
On links of 40 Mbit/s, a fifth of what operators are told to provide, the scripted mesh made no batch in ten minutes.

**What was tried.** `d97dc0e1`, on the branch `attempt/hauls-back-off`, doubles a haul's timeout whenever more than f holders are late. The hauls then ran at the link's speed for 30 s, but the mesh still halted.
Once a haul has ended, ordinary pulls ask f + 1 holders for the lane's tail, and ask again at each timeout. Those copies soon queued for two minutes.
Their timeout stops doubling early, so that a healed mesh resumes quickly, and we did not change it.

**Tests,** in `crates/protocol/tests/stalls/full_lanes.rs`. `epochs_resume_in_time_after_full_lanes_however_many_parcels_a_lead_may_have` is an expected failure.
`epochs_resume_in_time_after_full_lanes_on_a_fifth_of_the_usual_link` is an expected failure.
