# An operator who had signed a rescue with an older release was told to refill a sound log

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** After an upgrade in the middle of a rescue, `rescue sign` said that the anchor log lacked a rescue.

**Cause.** The older release records a signature as it records a rescue that has happened. Only the operator can tell
them apart, and signing twice for one era is not safe.

**Fix.** The error said so, and said which file to rename. That advice has gone, since no released program writes such a record.
The refusal stays.

**Cost.** One step by hand.

**Test.** `a_rescue_is_signed_again_only_if_the_key_folder_does_not_show_that_it_happened`, in `crates/tidemark/tests/disks/rescue.rs`.
