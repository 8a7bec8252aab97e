# Honest servers denied a batch that a reader had just seen

**Status:** fixed.  **Found by:** a review. A tester then measured it on real processes.

**How it showed.** A client read a batch at one validator, and then asked others. An observer said `not_final` for up to 0.17 s with no fault at all.
Cut off just before the cutoff, a validator said so for 1.3 s and an observer for 1.5 s. With its clock 2 s slow that was 3.5 s, and with it 12 s slow, 6.6 s.
`latest`, `pending` and the last agreed hash were as stale. The simulator and the outside checker both excused it.

**Cause.** A confirmation was used as a lease of 3 s, although those who gave it had promised nothing about the future. An observer added its own lease to a validator's.

**Fix.** A read is denied only on answers whose questions left after it arrived, or while the batch cannot yet be due. "Due" goes by the clocks in those answers as well as our own,
so a wrong clock here costs only time. Otherwise the read waits for up to 4 s. An observer asks the committee for `not_final` while a read waits, and the retry time shows each one's clock.
The lease remains for `/readyz`, open streams and the status, which would otherwise change at every cutoff. No message between validators changed.

A request for outcomes also used to wait out its 30 s after its server had fallen behind. It now looks again every 1.5 s.

**Tried on paper.** Raising the allowance for our own clock to 2 s would have left the observer that is 12 s slow. One value for both denials and readiness would have made observers
unready whenever a validator's round of heartbeats took over 1.5 s. So their usual poll now reads the status, which does not wait.

**Cost.** From 2.1 s before a cutoff until its batch is final, such a read takes two heartbeats at a validator, or about half a second, and up to a second at an observer. With epochs of 2 s or less, every one does.
An observer whose URLs came from one validator waits for the batch itself.
A process that polls for new batches first asks for the status, which takes a round trip. We first spared it the wait by refusing `unconfirmed=true` as `recovering`, but users send that too.
An observer is only as strict as the validators that it asks, so those must be upgraded too.

**Test.** `crates/node/src/api/tests/denials.rs`, and the simulator's `NoStaleDenial` in every run, which now allows no time at all. So does the outside checker's *stale_answer*.
