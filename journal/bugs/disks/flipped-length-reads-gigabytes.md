# One flipped bit in the archive made a read take gigabytes

**Status:** fixed.  **Found by:** a review.

**How it showed.** Reading a batch whose length was damaged allocated as much as the length said, up to 4 GiB.

**Cause.** The length was checked only against the end of the file.

**Fix.** A read stops at the next mark in the archive's index.

**Cost.** None.

**Test.** `one_flipped_bit_in_a_length_does_not_make_a_read_take_many_records_worth_of_memory`, in `crates/store/tests/store/files.rs`.
