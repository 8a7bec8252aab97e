# A withdrawn release could take over at a restart, once another was scheduled

**Status:** fixed.  **Found by:** a review.

**How it showed.** Only by reading. It takes two releases with one format between peers, of which the withdrawn one stays installed.

**Cause.** The record had room for one plan, and only that kept its release out.

**Fix.** The record lists the releases whose plans were replaced, and those whose formats were left behind. Those take over only by a plan.

**Test.** `but_not_one_whose_plan_was_replaced_nor_one_whose_data_format_is_left_behind`, in `crates/node/src/upgrade/rule/tests.rs`.
