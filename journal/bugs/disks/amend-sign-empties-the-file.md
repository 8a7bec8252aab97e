# `amend sign` emptied the amendment's file if it was killed as it wrote

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** The draft and the signatures in it were gone. A full disk did the same.

**Cause.** It wrote the file in place.

**Fix.** It writes a new file, with the old one's mode and, if it may, its owner, and renames that.

**Cost.** The file's folder must be writable.

**Test.** `amend_sign_leaves_the_file_as_it_was_if_the_disk_is_full`, in `crates/tidemark/tests/operators/wrong_answers.rs`.
