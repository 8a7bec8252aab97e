# An old file that revokes and then replaces takes a later key away

**Status:** open.  **Found by:** an independent test of gateways, voting clients and orders.

**How it showed.** A file said `revoke 0` and `replace FIRST STALE`. It was applied after another key had replaced the first, and took that key away. Each line alone is refused.

**Cause.** In `crates/client/src/registrar.rs`, `replace` looks for the present key in the planned registry, which `revoke` has just cleared. And the guard of `revoke` looks only at submitters that end with no key.

**What could close it.** Check both guards against the registry as it was before the file. We have not built this.

**Test.** `tests/known/run revoke-then-replace-passes-both-guards` is expected to fail. CI does not run it.
