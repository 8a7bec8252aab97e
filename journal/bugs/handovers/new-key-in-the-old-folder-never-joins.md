# A new key in an old key folder could never join

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** An operator replaced its lost key, emptied its data folder and ran `init`. The validator stayed `recovering`, and `join` kept advising `init`.

**Cause.** The old key's `final-before` record made the new disk pass for an old one, and with no seat it could never sit out.

**Fix.** `init` drops that record when it marks a disk as new, which it does only for a key that has never voted. Another key must have voted
from that folder, since an earlier release kept no record of votes, and the record could then be this key's own.

**Cost.** If the old key only ever ran such a release, its operator must take a new key folder.

**Test.** `a_new_key_in_an_old_key_folder_can_become_ready`.
