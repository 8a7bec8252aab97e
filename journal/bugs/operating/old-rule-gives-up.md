# `30db6329` can give an upgrade up just after another validator has completed it

**Status:** open.  **Found by:** the rule's model.

**How it shows.** In an upgrade straight from `30db6329` to another format between peers, one fault can leave validators on both releases until an operator runs `upgrade --now`.

**Cause.** That program gives up after one batch, and decides for itself while it runs. No later release can change it. Taking each release in turn avoids this.

For the same reason, a [SIGHUP in the instant of a switch](sighup-during-a-switch.md) from or to that program kills the validator.

**Test.** `the_earlier_rule_never_gives_up_after_an_adoption`, in `crates/node/src/upgrade/rule/schedules.rs`, is expected to fail.
