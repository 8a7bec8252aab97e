# Python's fleet forgot votes before `wait` had reported them

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** A program was killed while its event loop was busy, or a wait was interrupted. Neither run reported those votes.

**Cause.** They left the outbox when Rust's thread had gathered them, before Python had them.

**Fix.** Once a wait has begun, votes leave only when it returns. Those that nobody ever waits for leave as they end.

**Cost.** The votes of an abandoned wait stay in the store until a run reads `resumed`.

**Tests.** `reports_that_an_interrupted_wait_had_gathered_are_made_by_the_next_run`.
