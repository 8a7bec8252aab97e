# A rescue that must give up a change of committee can be refused for ever

**Status:** open.  **Found by:** a tester on real processes.

**How it showed.** A limit was changed while the anchor log was down, and then every validator lost its data folder. `--give-up-before` did not help, in two ways.
Nothing more was lost, but the mesh stayed stopped.

1. The log restarted on its own folder. Every `rescue sign` said to sign again once the others had tried.
2. The log was restored, with handovers that had been saved after the change. All signed, but `rescue submit` always said to sign afresh.

**Cause.** In the first, each signer answers the roll call with the era that its key folder records. The log does not count an answer from an era that nobody can
show it. In the second, the log takes no rescue while it knows of a handover that its batches have yet to reach.

**What was tried.** Both errors now point to a way round, which [the guide](../docs/operators.md#rescue) gives. No cure was tried. A signer that has given up could
name an earlier era, and the log could drop the handover. But both rules keep a retired committee from undoing what came after it, so neither is safe to loosen without more study.

**Test.** The two in `crates/tidemark/tests/disks/lost_handover.rs` are expected to fail.
