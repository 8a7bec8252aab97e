# The key folder that a move left behind was a witness of a rescue

**Status:** fixed.  **Found by:** an independent test of moves and restores, before their release.

**How it showed.** A network moved, ran on, and lost its new site. Its operators unsealed the originals, and a plain rescue replaced six anchored batches.

**Cause.** Sealing voided only the stamp of the data folder.

**Fix.** It also leaves a file beside the key, which has that folder doubted at its next start. Taking over removes the file, if the key folder has not moved.

**Cost.** None.

**Test.** `a_key_folder_that_a_move_left_behind_is_no_witness_but_one_that_it_kept_is`, in `crates/tidemark/tests/disks/copies.rs`.
