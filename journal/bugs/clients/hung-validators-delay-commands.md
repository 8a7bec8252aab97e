# Validators that hung held up every command for 8 to 16 s

**Status:** fixed.  **Found by:** a review.

**How it showed.** With a sound anchor log and validators that never answered, `batch` took 8 s and `registry show` 16
s. One such validator held up an amendment for 8 s.

**Cause.** Since the newest header had to come from f + 1 validators, each command waited until their requests timed
out. An amendment went to f + 1 validators, and waited for all of them.

**Fix.** Once some server has shown the last epoch's header, the others have 500 ms, and 2 s after any other header.
`submit` and `batch` ask the validators for news only if the log gives none. An amendment goes to more validators after
500 ms.

**Cost.** None.

**Test.** `validators_that_hang_do_not_hold_up_a_reader_whose_log_is_up_to_date` and
`a_validator_that_hangs_does_not_hold_up_an_amendment`, in `crates/client/tests/hostile/one_word.rs`.
