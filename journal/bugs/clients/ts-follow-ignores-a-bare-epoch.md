# TypeScript's `follow(2)` began at the present

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** From JavaScript, `follow(2)` skipped every batch up to the epoch in progress, with no error. `lastAgreed` likewise ignored `since`. Python takes the epoch in those ways.

**Cause.** The options were only taken apart, and a number has no `from`.

**Fix.** `follow`, `followProject` and `lastAgreed` refuse a bare value as `bad_input`, and `epoch` or `since` in place of `from`. Other unknown fields still pass, since a program may give several calls one object.

**Cost.** None.

**Test.** "a first epoch that is given as … is refused", in `clients/typescript/test/followers.test.ts`.
