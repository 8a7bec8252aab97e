# One damaged batch near the end of the archive took the sound ones after it

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** By reading, beside [a failed read](read-error-cuts-archive.md). If one bit was flipped on the only disk
left for a rescue, the entries of up to 16 epochs were lost, and not of one.

**Cause.** Damage among the last 16 records looked like a torn append, and everything from there on was cut off.

**Fix.** The archive is sealed after each append, so that only an append that really was interrupted is taken for one. Damage among the last
`late_window` batches still cuts the archive, so that the validator knows that it has lost data. But the sound batches after it are first set
aside, and they are put back after a rescue.

**Cost.** One more small write for each batch, which is not synced. If a power cut loses it, the next start treats damage as before.

**Test.** `sound_batches_after_a_damaged_one_at_the_end_are_still_there_after_a_rescue`, in `crates/history/src/history/tests.rs`.
