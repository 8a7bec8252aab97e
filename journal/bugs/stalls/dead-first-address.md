# Anchoring stopped if the first address of the log's name was dead

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** The log's name had two addresses, and the first dropped all calls. Nothing was anchored in 60 s.

**Cause.** The connector had no timeout of its own, so the first address took all of the 8 s, every time.

**Fix.** The 8 s are shared among the addresses. Anchoring then resumed in 10 s.

**Cost.** With many addresses, each gets less time.

**Test.** `a_name_is_reached_although_its_first_address_drops_every_call`, in `crates/client/src/connection.rs`.
