# Liars that fill their lanes and then flood the links can make resuming take 30 s

**Status:** open.  **Found by:** the simulator.

**How it showed.** Eight validators were cut off for three epochs, while eight liars [filled their lanes](bug-full-lanes-slow-resuming.md).
After the healing the liars sent those eight all the traffic that they could. Resuming took 29.7 s, and the promise is 24 s. With one
validator away it took 23.8 s. The first batch came within the promise in both.

**Cause.** A validator must fetch every parcel that has a certificate, which here takes 14 s on a link of 200 Mbit/s. The liars take 8/17 of
that link, so no way of fetching can take less than 26 s.

**What was tried.** Fetching without copies, which is what brought it this near. Muting a liar would not help, since it can send whether or
not it is heard. What is left is a lower default for `lane_submissions`, but then one lane could not carry the whole network's traffic.

**Test.** `epochs_resume_in_time_after_full_lanes_although_liars_flood_the_links_of_those_who_were_away`, in `crates/protocol/tests/stalls/hauls.rs`.
