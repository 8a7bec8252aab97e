# Liars that filled their lanes and then flooded the links made resuming take 30 s

**Status:** fixed.  **Found by:** the simulator.

**How it showed.** Eight validators were cut off for three epochs, while eight liars [filled their lanes](full-lanes-slow-resuming.md).
After the healing the liars sent those eight all the traffic that they could. Resuming took 29.7 s, and the promise is 24 s.

**Cause.** A validator must fetch every parcel that has a certificate. Liars could get certificates for full lanes in all three open epochs,
which take 14 s on a link of 200 Mbit/s, and 26 s on the 9/17 of it that the flood leaves.

**Fix.** We first took that load as given, and concluded that nothing could be done. But a lane need not run so far ahead while no batch
is final. While an earlier epoch is open, a validator now acks only [the start of each lane](../../../docs/protocol.md#how-much-is-acked-without-a-certificate),
which is a quarter of it in a mesh of 25. Resuming takes 17.4 s. Reading a flooder's stream more slowly would not help, since a liar can
send whether or not it is read. For the same reason, a flood that takes nearly all of a link is an outage of that link, whoever sends it.

**Cost.** With 25 validators, a lane gets receipts for only about 50,000 submissions of an epoch until the batch before is final. That is
ten times a lane's share of the usual load, and the batch is usually final within a second. Meshes of up to 9 are not affected.

**Test.** `epochs_resume_in_time_after_full_lanes_although_liars_flood_the_links_of_those_who_were_away`, in `crates/protocol/tests/stalls/hauls.rs`.
