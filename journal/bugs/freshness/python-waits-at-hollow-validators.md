# Python called a submission's batch not final, if f + 1 validators lacked its entries

**Status:** fixed.  **Found by:** a review.

**How it showed.** `wait` and `outcomes` ran out of time with "it is not final yet", although the batch was anchored, and another validator or an observer had its entries.

**Cause.** Proofs that stopped short counted as "not yet". After f + 1 of those the client began again with the same validators, and never reached the others.

**Fix.** Such a reply is that server's failure, as in the Rust client, so every server is asked.

**Cost.** None.

**Test.** `test_validators_that_lack_a_batchs_entries_do_not_hide_the_one_that_has_them`, in `clients/python/tests/test_one_liar_more.py`.
