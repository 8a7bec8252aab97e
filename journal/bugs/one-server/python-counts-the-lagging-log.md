# A lagging log and one liar turned Python's final refusals into `Unavailable`

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** The anchor log was cut off, and one validator of four gave an old header as its latest. Of 24 votes for a restricted project, 10 raised `Unavailable` in place of `Refused`.

**Cause.** A refusal is believed only once a header shows the validators in office. The search for one ended after f + 1 old headers, and the log's counted among them.

**Fix.** Only validators count, as in the Rust client.

**Cost.** One more validator is asked when no server has such a header.

**Test.** `test_a_log_that_lags_and_one_liar_cannot_hide_that_the_validators_are_in_office`, in `clients/python/tests/test_one_liar_more.py`.
