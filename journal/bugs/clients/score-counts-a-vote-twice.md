# `score` counted a vote twice

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** A key voted twice, and its replacement three times. `score` showed five votes for each, with nothing to link the rows. A claim that was listed again after a rescue would also have counted as late.

**Cause.** Batches name submitters, but scores were given for keys, and every listing was counted.

**Fix.** The command prints one row for each submitter, with its number and its keys. The libraries still answer for each key, but give the counts to a submitter's first. An epoch's listings are kept until all its batches are read, and each claim then counts once.

**Options.** Dividing the votes between the keys would need every epoch's registry, which a client does not keep.

**Cost.** 64 bytes of memory for each of the scored keys' votes in the epochs that are being read.

**Tests.** `a_vote_counts_for_its_own_epoch_whichever_batch_lists_it` and `a_claim_that_is_listed_again_after_a_rescue_counts_once`.
