# One liar made every read of a client that started from its URL fail for good

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** The liar published its own address for every server, and answered `not_kept`. `batch`, `entries`, `fate`, `wait` and `last_agreed` all raised `Refused`, though every validator had the batch.

**Cause.** The client doubted a submission's kinds of refusal from servers that may all be one, or that may have left office. `not_kept` is of another kind, and yet was final. Outcomes and entries skipped that doubt altogether.

**Fix.** Every final answer of a server is doubted in that way, on every read. `batch --follow` no longer lets `not_kept` choose where it begins.

**Cost.** A client that started from one URL never hears `not_kept` as final. It gets an error that may pass, and that names the cause.

**Test.** `nor_can_the_validator_that_named_all_the_servers` and the one before it, in `crates/client/tests/hostile/pruned.rs`.
