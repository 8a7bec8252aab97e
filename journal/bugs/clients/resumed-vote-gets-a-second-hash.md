# A client signed a second hash for a vote that its fleet had resumed

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** The client's submitter signed it without an error, and the batch listed a conflict.

**Cause.** Only new votes were recorded in the client, and before the store had taken them.

**Fix.** Opening records every stored vote of an open epoch. A new hash is recorded once the store has it.

**Cost.** Opening reads those epochs' votes.

**Tests.** `a_client_holds_to_the_hash_in_its_fleets_store`.
