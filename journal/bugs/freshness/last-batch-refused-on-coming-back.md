# A validator that had just restarted or woken refused a batch that it had served

**Status:** fixed.  **Found by:** the project's independent checker.

**How it showed.** Now and then the checker's `reported_batches_stay` failed: a validator answered `recovering` for the last batch that it had
streamed. With kills and pauses aimed at the instant that a batch becomes final, it failed in each of three runs. It was also seen once on a validator that an overload had starved.

**Cause.** A server shows a batch only if it has seen it in the anchor log, or hears someone who would have told it of a rescue. A kill or a
pause can come before the first. The second takes up to half a second after a start, and 1.5 s after a pause. Reads were refused meanwhile, although
the log and every peer were in reach.

**Fix.** Such a read waits for up to 4 s, and is answered as soon as either holds. The rule for what may be shown is the same.

**Cost.** A server that really hears nobody takes 4 s to refuse a batch that it has not seen anchored. So does a log that holds replaced batches.
With the log and two of four validators down, `tidemark status` and `batch` took 4 s, and `verify` 8 s, where each had taken 0.1 s.

**The first fix covered too few routes.** We killed one of four validators 48 times, within 10 ms of its streaming a batch, and read from it as soon as its port opened.
In a third of the trials the log was paused. The batch, its entries and a result were always given. But in 37 trials a stream from that batch and `/v1/outcomes`
said `recovering`, and a fate that the batch had settled was `unknown`. Those three now wait in the same way.

**Test.** `one_that_has_just_come_back_gives_its_last_batch_as_soon_as_it_hears_the_others` and `and_so_it_does_with_a_stream_and_with_proofs_from_that_batch`, in `crates/node/src/api/tests/behind.rs`. The checker is unchanged.
