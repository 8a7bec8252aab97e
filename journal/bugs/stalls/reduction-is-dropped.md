# A batch that was computed while its validator was not serving was never signed

**Status:** fixed.  **Found by:** a review.

**How it showed.** In a test, one validator of four was down, and another stopped serving for the moment in which its batch was computed. The mesh halted.

**Cause.** The result was dropped, yet the attempt stayed on record, so nothing computed it again.

**Fix.** The result is kept, and signed once the validator serves again.

**Cost.** None.

**Test.** `no_job_is_lost_for_good_because_it_ended_while_its_validator_was_not_serving`, in `crates/protocol/tests/eras/lapses.rs`. It also drops a parcel's check, which we had suspected too, and which halts nothing.
