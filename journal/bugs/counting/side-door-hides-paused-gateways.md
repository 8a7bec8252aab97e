# A second gateway hides the pause of the published ones

**Status:** open.  **Found by:** an independent test of the fixes for dead gateways.

**How it showed.** The published gateways were paused for 5 s, while each validator had an unpublished one that went on reporting. The epoch was calm, and signed one dissenter's hash, 1 of 1, against 20 clients that gave up.

**Cause.** A validator misses paused gateways only if all of them are silent. It does not know which are behind its public URL.

**What we tried.** Asking that URL [closed the case of gateways that die](one-direct-vote-hides-dead-gateways.md), since a dead one refuses at once. A paused one holds the call. So with one of two paused behind the same URL, every other call would hang,
and a validator that serves half its callers would count as down. Naming the gateways behind the URL needs a call to each, which a shared port does not allow. We did not build either.

**Test.** `tests/known/run side-door-hides-paused-gateways` is expected to fail.
