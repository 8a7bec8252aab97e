# Once every founder has left, their URLs can refuse a new client's vote while the anchor log is down

**Status:** open.  **Found by:** a review.

**How it showed.** A client started from a `mesh.json` that named only founders. All had left, and whoever had their URLs answered `revoked`.
The anchor log was down, and the client gave up its vote.

**Cause.** Nobody whom the client can reach tells it of the handover.

**What was tried.** A client [now asks the log and every validator](bug-leavers-urls-refuse-for-good.md) before it believes a refusal. That
cannot help here. It hears just what a client with a revoked key hears from a sound mesh whose log is down. And it could not deliver the
vote if it doubted them, since it knows no other address.

**Test.** `nor_can_they_while_the_log_is_down_although_every_founder_has_left`, in `crates/client/tests/hostile/eras.rs`, is expected to fail.
