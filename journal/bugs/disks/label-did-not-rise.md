# The write-ahead log gained records under an unchanged label

**Status:** fixed.  **Found by:** a review.

**How it showed.** An older program opened a newer one's data folder, and failed later, at the first record that it did not know.

**Cause.** Nothing tied a folder's label to the types that are stored in it.

**Fix.** A validator's folder is now `validator 4`. One that says `validator 3` is opened whole and given the new label, after which an older
program refuses it at once. A test keeps a fingerprint of the stored types for each label, and fails if they change under it.

**Cost.** Going back to the older program takes an empty data folder.

**A check with the real `81a23fb`.** It refused a newer validator's folder and a newer log's at once, and named the format as the cause.

**Tests.** `crates/tidemark/tests/stored`.
