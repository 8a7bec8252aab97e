# Python's `result("latest", …)` hung

**Status:** fixed.  **Found by:** a review.

**How it showed.** It waited out its whole timeout.

**Cause.** No reply could be for an epoch with that name.

**Fix.** Anything but a whole number raises `TypeError`.

**Cost.** None.

**Test.** `test_a_question_that_no_server_could_answer_fails_at_once`, in `clients/python/tests/test_one_liar.py`.
