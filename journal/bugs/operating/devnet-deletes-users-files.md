# A second `devnet` deleted the files that the user had put in its folder

**Status:** fixed.  **Found by:** a review.

**How it showed.** A receipt that was saved in `devnet/` was gone.

**Cause.** It emptied any folder that had its marker.

**Fix.** It deletes only the files and folders that a devnet makes.

**Cost.** None.

**Test.** `a_second_devnet_deletes_only_what_the_first_one_made`, in `crates/lab/src/devnet.rs`.
