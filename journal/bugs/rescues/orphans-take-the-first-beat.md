# After a rescue, a validator's own orphans made its first client wait a whole beat

**Status:** fixed.  **Found by:** a review.

**How it showed.** A validator returned after a rescue, and submitted again what its disk had kept. With few parcels in a lane, the desk's
beats are up to an epoch apart, and the first client then waited for the next one.

**Cause.** The desk [beats at once when its lane opens](slow-receipts-after-a-rescue.md), and those submissions took that beat.

**Fix.** That beat is kept for the first client.

**Cost.** At most one more parcel, each time that a lane opens.

**Test.** `nor_does_it_wait_because_the_orphans_have_just_been_packed`, in `crates/protocol/tests/eras/aftermath.rs`.
