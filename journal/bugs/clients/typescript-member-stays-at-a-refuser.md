# A TypeScript member of a crowd stayed with a validator that was recovering

**Status:** fixed, but for a liar that says `busy`.  **Found by:** an independent test of the clients.

**How it showed.** A member's validator was `recovering`, and its clock was 2 s slow. A third of the votes that were sent 5.5 s early were late. Python lost none.

**Cause.** Each step asked the refuser again in place of calling another. So the first call came at the round's end, 1 s before the cutoff by the client's own clock.

**Fix.** If it refuses again, the calls of that step are made. That is the Rust client's rule. A validator that says `busy` is still waited for, since a wave passes and handshakes prolong it.

**What is left.** A liar that says `busy`, or holds the vote, makes it late if the client's clock is also over 1 s slow.

**Test.** "a member of a crowd calls another validator once its own has twice said that it is recovering", in `clients/typescript/test/submitting.test.ts`.

**Expected failure.** "a member whose clock is 2 s slow leaves a liar that says busy in time" shows what is still open.
