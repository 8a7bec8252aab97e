# One liar could freeze a fleet with a padded parcel

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** A validator answered with a forged parcel that had 16 MB of signatures. A Python fleet was busy for up to 8 s, and hundreds
of timely votes were late.

**Cause.** Up to 256 callers share a reply's parcel, and each hashed it before anything checked its size.

**Fix.** A reply is refused whole if a parcel has more signatures than signers. And since costly HTTP/2 frames could keep the same thread, a
connection is read for only 2 ms before other tasks run.

**Cost.** None that we know of.

**Test.** `a_reply_with_a_padded_parcel_is_refused_before_any_caller_sees_it`, in `crates/client/tests/hostile/padding.rs`, and the one in
`crates/client/src/connection/yielding.rs`.
