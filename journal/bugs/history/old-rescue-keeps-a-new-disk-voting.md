# Once a rescue had lost attestations, a new disk needed every member

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** Long after such a rescue, one of seven was down, and another had a new disk. That one voted, but never said `ready`.

**Cause.** A new disk asked every member for the attestations from before a rescue, since an absent one may have the only copy.
It did so even when the others had long given those up.

**Fix.** A quorum's answers are enough, if each of them had a complete history before it was asked.

**What was weighed.** The tester suggested f + 1. But up to f honest members may never have copied an attestation before the shares were erased, and still count as complete. One liar would make up the number.

**Cost.** While its search is stuck, a validator also asks each member for a brief status, four times a second.

**Test.** `tests/known/old-rescue-keeps-a-new-disk-voting.py`.
