# A good receipt was called forged, or a proof of lying, on the word of one server

**Status:** fixed.  **Found by:** a review.

**How it showed.** `verify` failed on a receipt of a later era while the anchor log was being refilled. It reported a
rival if the log sent another epoch's batch.

**Cause.** The client learned the eras from one server, and did not check what the log's reply was about.

**Fix.** It asks f + 1 validators too. A log that sends anything but that epoch's final header has shown nothing, and
one that says `recovering` has not anchored it yet.

**Cost.** If the log is busy or talks nonsense, the verdict rests on the quorum's signatures, and says so.

**Test.** `a_good_receipt_is_not_called_forged_because_the_log_lacks_its_era` and the three after it, in
`crates/client/tests/hostile/one_word.rs`.
