# A relay that posted nothing said that all was well

**Status:** fixed.  **Found by:** an independent test of the clients and connectors, on real processes.

**How it showed.** Its endpoint refused every transaction, or had stopped following the chain. None of 40 batches was posted, and `tidemark_relay_failing` was 0.

**Cause.** Once 16 transactions waited, a round had nothing to send, and so nothing failed. A relay that could not start had no metric at all.

**Fix.** A round fails while the first transaction has waited for ten epochs, whatever the reason. `TidemarkRelayDown` fires for a relay that does not answer.

**Cost.** A chain whose blocks are over ten epochs apart makes the relay warn between them.

**Test.** "it fails for as long as no block takes its transactions", in `contracts/test/relay.test.js`, and `deploy/relay-alerts.test.yml`.
