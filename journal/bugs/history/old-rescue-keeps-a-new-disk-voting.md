# Once a rescue has lost attestations, a new disk needs every member

**Status:** open.  **Found by:** a tester on real processes.

**How it shows.** Long after such a rescue, one of seven was down, and another had a new disk. That one voted, but never said `ready`.

**Cause.** A new disk asks every member for the attestations from before a rescue, since an absent one may have the only copy. We chose that for safety.
It does so even when the others have long given those up. No fix has been tried.

**Until then,** set `without_entries` on the new disk, or wait for the member.

**Test.** `tests/known/old-rescue-keeps-a-new-disk-voting.py` is expected to fail.
