# An operator who had signed a rescue with an older release was told to refill a sound log

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** After an upgrade in the middle of a rescue, `rescue sign` said that the anchor log lacked a rescue.

**Cause.** The older release records a signature as it records a rescue that has happened. Only the operator can tell
them apart, and signing twice for one era is not safe.

**Fix.** The error says so, and says which file to rename.

**Cost.** One step by hand.

**Test.** `one_who_signed_with_an_older_release_is_told_how_to_sign_again`, in `crates/tidemark/tests/disks/rescue.rs`.
