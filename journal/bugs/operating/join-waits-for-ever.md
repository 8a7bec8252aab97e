# `join` waited for ever on a split that a silent operator could have settled

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** A mailbox showed one choice to two operators and another to the third, while the fourth was silent. All three waited, and called the third missing.
The next proposal then [collided with the first](../secrets/ceremonies-share-a-secret.md).

**Cause.** Only a hopeless split was reported, and a founding had no deadline.

**Fix.** The first endorsement of another choice is reported. That alone did not help, since the third operator had kept only a hash of its choice. It now
keeps the choice, and sends its endorsement to any mailbox that lacks it. After `--wait`, `join` fails once such a split has had no letter for 30 s, or any founding for a day.

**Cost.** One cheat can make the others run `join` again, if the last honest endorsement comes that late. Their letters stand, so it cannot stop the ceremony.

**Test.** `crates/tidemark/tests/ceremonies/waits.rs`, and the rule's own in `crates/tidemark/src/ceremony/patience.rs`.
