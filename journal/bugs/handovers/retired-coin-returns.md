# A retired coin could return, and the contract then shut out its first term

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** Operators named an earlier ceremony's folder, with shares from a backup. `amend draft` called that "a new coin". Once the handover was posted, 8 of 11 attested batches never could be.

**Cause.** A council was compared only with the one before it.

**Fix.** The commands and `POST /v1/amendments` compare its coin with every era's. A validator that gets such an amendment from a peer never announces it.
Applying one stays valid, so that a history which has one still verifies.

**Cost.** None.

**Test.** `neither_a_command_nor_a_validator_goes_back_to_a_retired_coin`.
