# A rescue replaced final batches unasked, and an observer erased the last copy

**Status:** fixed.  **Found by:** a review, and then a tester on real processes.

**How it showed.** The log was down for 12 epochs, and then all four machines were lost. With key folders from a backup,
the rescue needed no `--give-up-before`. It replaced 11 final batches, and a running observer then erased them.

**Cause.** A key folder that knew of no later batch was taken to show that there was none. Replaced batches were
deleted.

**Fix.** A signer's file says if its memory ends before the log does. `rescue submit` refuses unless f + 1 signers
remember that far, or have given the rest up. Every server also moves replaced batches
to files that it never serves or deletes.

**What was weighed.** Refusing at `sign` would also stop each operator who had merely been down.

**Cost.** Such a rescue takes a second round of signing. At first [only `submit` checked this](collector-skips-the-rest.md).

**Test.** `signers_whose_key_folders_are_older_than_the_log_must_give_up_what_they_cannot_know`, in
`crates/tidemark/tests/disks/last_copies.rs`, and `replaced_batches_are_set_aside_once_and_never_served`.
