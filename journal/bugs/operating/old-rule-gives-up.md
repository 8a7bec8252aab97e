# `30db6329` can give an upgrade up just after another validator has completed it

**Status:** closed.  **Found by:** the rule's model.

**How it shows.** In an upgrade straight from `30db6329` to another format between peers, one fault can leave validators on both releases until an operator runs `upgrade --now`.

**Cause.** That program gives up after one batch, and decides for itself while it runs. No later release can change it. Taking each release in turn avoids this.

**Fix.** `tidemark upgrade` now refuses any release but the last, so that route is gone, and with it the long turns that it needed.

**Test.** `an_upgrade_from_a_release_before_the_last_is_refused`, in `crates/tidemark/tests/upgrades/disasters.rs`.
