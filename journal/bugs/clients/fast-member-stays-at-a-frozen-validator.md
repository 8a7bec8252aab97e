# A crowd's member with a fast clock leaves its vote at a frozen validator

**Status:** fixed.  **Found by:** an independent test of the crowd's rules.

**How it showed.** Twenty clients, whose clocks were 6 s fast, voted 5 s before the cutoff. Their validator, one of four, had frozen, and none of the votes counted. Before [the crowd's new rule](../../one-call.md), all did.

**Cause.** A late vote *follows*: if the client has lately sent a timely one, it goes only to the client's own validator for 12 to 18 s. The client's clock alone decides that a vote is late.

**Fix.** A vote follows only if the validators' replies, too, give a time that is past its cutoff. A client that has had none for ten minutes still goes by its own clock.

**Test.** `tests/known/run fast-member-stays-at-a-frozen-validator`.

The TypeScript client had the same bug, which we found by reading. Its test is "in a crowd, a vote that is late only by a fast clock still leaves a silent validator".
