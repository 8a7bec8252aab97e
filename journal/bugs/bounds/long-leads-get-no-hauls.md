# With larger limits or slower links, liars' full lanes make resuming slow

**Status:** the halt and the long leads are fixed. A thin link still resumes late.  **Found by:** a review of [an earlier fix](full-lanes-slow-resuming.md).

**How it showed.** With `lead_parcels` over 256, a validator that had been cut off fetched full lanes by ordinary pulls, and resuming took 39 s.
On links of 40 Mbit/s, a fifth of what operators are told to provide, the scripted mesh made no batch in ten minutes.

**Cause.** A haul's answer proves that a certificate covers it, with up to one header for each parcel of a lead. It could have only 256, so longer leads got no hauls.
On a thin link, pulls timed out because the link was full, and each timeout asked for f + 1 more copies.

**Fix.** The proof may have as many headers as a lead has parcels, as in `1c272873`, which had waited for a new format between peers.
And [no copies are asked for while answers are queueing](../../debts.md). The two cases now take 8.1 s and 37.6 s.

**Cost.** Two small messages. A liar that is asked while the link is full costs a longer timeout.

**What is left.** The promise is 24 s, and one copy of those lanes takes 37.5 s on that link. The first epoch's alone take 23 s. They have certificates, so they may have receipts and must be in their batches,
and the returning validator is needed for a quorum. To do better it would have to vote for what it does not hold, and the subset would no longer leave f + 1 honest copies of all that it decides.
A network on such links should set a lower `lane_submissions`.

**Tests,** in `crates/protocol/tests/stalls`. `epochs_resume_in_time_after_full_lanes_however_many_parcels_a_lead_may_have`, and those in `thin_links.rs`.
`epochs_resume_in_time_after_full_lanes_on_a_fifth_of_the_usual_link` is an expected failure, now for being late and not for halting.
