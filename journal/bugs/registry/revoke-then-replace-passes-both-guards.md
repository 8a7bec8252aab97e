# An old file that revokes and then replaces takes a later key away

**Status:** fixed.  **Found by:** an independent test of gateways, voting clients and orders.

**How it showed.** A file said `revoke 0` and `replace FIRST STALE`. It was applied after another key had replaced the first, and took that key away. Each line alone is refused.

**Cause.** In `crates/client/src/registrar.rs`, `replace` looked for the present key in the planned registry, which `revoke` had just cleared. And the guard of `revoke` looked only at submitters that end with no key.

**Fix.** One check of the file's outcome replaces both guards. A submitter that has had several keys loses its present one only if the file names that key, or names the submitter by number and gives it a key that is new.

**Test.** `no_mixture_of_orders_that_may_be_old_takes_a_later_key_away` tries all 1,000 files of three orders from a list of ten that an old file could hold. It failed before the fix.
