# TypeScript's `followProject` ended in an outage at a handover

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** A reader of a project that was added after the genesis reached a handover while no server answered. The loop threw `unavailable`.

**Cause.** The name is looked up again whenever the eras change, and that look-up had only the ordinary patience.

**Fix.** It is repeated until a server answers, or the caller's signal ends it.

**Cost.** None.

**Test.** "a follower by name outwaits an outage that begins at a handover", in `clients/typescript/test/followers.test.ts`.
