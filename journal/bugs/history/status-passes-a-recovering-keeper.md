# `status` succeeded while one of the few who keep everything was recovering

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** Two of four kept everything, and one of those got a new disk. While it sat out, or was down, `tidemark status` exited with 0, although one disk had the only old entries.

**Cause.** The command counted holders only on behalf of validators that were `voting`.

**Fix.** It counts them for each whose history is not complete, in any state. One that does not answer is taken to want as much as any other.

**Cost.** While a validator is down, the command exits with 3 if at most f keep the oldest batches, even if the absent one kept fewer. It still cannot know of batches that only absentees keep.

**Test.** The one in `crates/tidemark/src/status/copies.rs`.
