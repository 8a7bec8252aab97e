# A client believed the URLs of validators that had just left

**Status:** fixed.  **Found by:** a review. It is the clients' side of [an observer's bug](leavers-are-believed-for-twenty-seconds.md).

**How it showed.** The anchor log lags, and has missed a handover. For 20 s after the old committee's last epoch, f + 1 of its URLs could refuse a vote
for good, call a submission pending, deny a final batch, and pass off an old registry. The test below got all four wrong answers.

**Cause.** While the log answered, a header had only to leave open the epoch of 20 s ago. That allowance kept a short stall from failing reads.

**Fix.** The header must leave open the present epoch, whatever the log says. The allowance is gone. The first version read the clock before it
asked for headers, so servers that held their answers until they had left still counted. It is now read when each answer comes.

**Cost.** A stall of `window` epochs looks just like a missed handover. Failing at once would turn each such stall into errors, so a read now waits
for the batch until it is `patience` overdue, as a client that starts from one URL already did. Then it says that it cannot tell. In such a stall, a
refusal for good is reported as `Unanswered`.

**Tests.** `not_even_just_after_their_last_epoch` and `nor_if_they_were_asked_just_before_it_ended`, in `crates/client/tests/hostile/eras.rs`.
