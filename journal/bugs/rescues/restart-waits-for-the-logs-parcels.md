# Just after a rescue, each restart waited an epoch for an anchor log that was down

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** Three of four validators started after a rescue. The log was then killed, and one of them was restarted. Receipts resumed
after 27 s, where two epochs are 24 s.

**Cause.** Until the reopened epochs were final, every start asked the log for the signers' parcels, and waited an epoch for an answer, although
the disk had them already. Only then did the validator begin its epoch of waiting for the absent one.

**Fix.** Once a validator has fetched them all after the rescue, it notes that in its write-ahead log, and does not ask again. Nobody can sign a
rescue that has happened, so the log would have nothing new.

**Cost.** One more kind of record. A validator that has heard of the rescue, but has yet to get those parcels, still waits an epoch for them.

**Test.** `a_validator_that_has_fetched_the_signers_parcels_does_not_wait_for_the_log_again`, in `crates/tidemark/tests/disks/rescue.rs`.
