# Slow agreements starved most epochs

**Status:** fixed for a lasting spell. [Its first epochs](../load/epoch-opens-too-late.md) are still lost.  **Found by:** scripted runs, and then an independent test on real processes.

**How it showed.** With epochs of 2 s and links of 1.5 s, most epochs were gaps or took no vote, although every validator was up.

**Cause.** Each batch opened one epoch, three ahead of its own. When an agreement took three epochs, that one was over when it opened.

**Fix.** Digests ask for [more open epochs](../../open-epochs.md#slow-agreements-a-schedule-that-widens), up to 32. That page has the cost.

**Tests.** `crates/protocol/tests/counting/slow_agreements.rs`, `crates/protocol/tests/eras/slowness.rs` and `liars_and_faults_break_no_rule_while_more_epochs_are_open`.
