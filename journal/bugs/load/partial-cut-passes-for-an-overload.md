# A partial cut passed for an overload

**Status:** fixed.  **Found by:** an independent check of a record of requests.

**How it showed.** With one validator of four down and one link cut, the mesh stopped. The validator that still reached a quorum answered `busy` under no load, and kept none of those votes for the repair.

**Cause.** When all the open epochs had ended, a validator said `recovering` only if it had lacked a quorum itself.

**Fix.** It also does so if it has shown no sign of strain for an epoch. A mesh that an overload has stopped still says `busy`, so that clients ask less.

**Test.** `a_validator_whose_epochs_have_all_ended_says_busy_only_if_it_is_strained`.
