# A founder's URL in `mesh.json` was ignored once an amendment had moved it

**Status:** fixed.  **Found by:** an independent test of plain use, on real processes.

**How it showed.** An operator's workers reached only its own validator, at a private URL. The validator changed its port for peers, by an amendment that repeated its public URL. The workers then got no receipts.

**Cause.** The Rust and TypeScript clients replaced the given URL with the amendment's.

**Fix.** They keep both. Before they first call that validator, and again after a failure, they find out whether the amendment's URL answers. If it has not within 500 ms, and the given one does, they use the given one.

**Not chosen.** If the given URL always won, every `mesh.json` would need changing after a real move. If the quicker one won, whoever took over the old address could speak for a validator that is up.

**Cost.** One small request for each new connection to a validator that has moved, and 500 ms if its published URL is silent.

**Tests.** `a_founder_that_has_moved_is_called_at_its_given_url_if_the_amendments_does_not_answer`, and "a founder whose amended URL…" in `clients/typescript/test/handovers.test.ts`.
