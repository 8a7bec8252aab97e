# A TypeScript member's round outlasts its patience

**Status:** fixed.  **Found by:** an independent test of the clients and connectors, on real processes.

**How it showed.** One validator of four had a new disk, and said `recovering`. Of 32 members of a crowd with `patienceMs: 5000`, 6 and 7 failed as `unavailable`, and the same ones failed in the next epoch. With 49,999 keys none failed.

**Promise.** D4 and D97: the client passes over a validator that fails or lies.

**Cause.** `crowdRound` goes by the cutoff alone, where the Rust client also ends a round within its patience. So the call gives up before it [leaves a validator that refuses](typescript-member-stays-at-a-refuser.md), and the next vote begins there again.

**Fix.** A round ends within the call's patience.

**Test.** "a member of a crowd has asked f + 1 before its patience ends", in `clients/typescript/test/submitting.test.ts`.
