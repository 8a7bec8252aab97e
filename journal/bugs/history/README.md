# Old batches were not fetched, or were given up too soon

The only copy was at a peer or an observer that was slow, away or crowded out. See [history](../../history.md).

These are fixed. [The index](../../README.md#open-bugs) lists the others.

| bug | found by |
|---|---|
| [Entries were lost when each disk was replaced as soon as the one before it said `voting`](disks-replaced-in-turn.md) | a review |
| [One lost disk destroyed anchored batches, and ended anchoring](emptied-log-never-resumes.md) | a review, and then a tester on real processes |
| [Entries that only an observer or a long-retired validator had never came back](entries-only-at-an-observer.md) | the outside check |
| [One failed announcement sent an observer back to its largest offers](failed-announcement-resets-offers.md) | a review |
| [Outlines that had been fetched slowed every later start](fetched-outlines-slow-every-start.md) | a tester on real processes |
| [Strangers who kept an observer out for half an hour made a validator give up the entries that it had](flood-outlasts-the-wait-for-entries.md) | a review |
| [After a rescue, hollow batches came back at one a second if there were empty ones among them](hollow-backfill-crawls.md) | a tester on real processes |
| [A batch of over 1,000 KiB that only an unnamed observer had did not come back](large-batch-only-at-an-observer.md) | a review |
| [After a cut, a liar could hold the backfill to one batch at a time](liar-paces-backfill-after-a-cut.md) | a review |
| [One liar could stop the backfill, or choose where the archive's volumes begin](liar-stops-backfill.md) | a review |
| [Many holes that nobody could fill kept a validator from fetching older batches](lost-holes-starve-older-ones.md) | a review |
| [One damaged header made a new disk give up the later ones](lost-outline-hides-the-later-ones.md) | a review |
| [One header that nobody had kept every validator `voting`](lost-outline-keeps-all-voting.md) | a tester on real processes |
| [A server that had a batch's entries back could list them as wanted](mended-hollow-batch-hides-its-entries.md) | a tester on real processes |
| [Batches that survived only in the middle of a hole were never fetched, or had their entries given up](middle-of-a-hole.md) | a review |
| [A new disk could take over five short epochs to pass `/readyz`](new-disk-takes-over-five-epochs.md) | the outside checker, once it allowed five epochs and not six |
| [A new disk failed `/readyz` for as long as any peer was down](new-disk-unready-while-a-peer-is-down.md) | a review, and then a tester on real processes |
| [An observer that began with a URL could not start while that server was down, and so ended at every rescue](observer-needs-its-first-server.md) | a tester on real processes |
| [A short restart of an observer made the validators give up the entries that only it had](observer-restart-loses-entries.md) | a tester on real processes |
| [Validators never took back entries that they gave up while the observer that had them was away](observer-returns-too-late.md) | a tester on real processes |
| [A validator could go on lacking an old batch that a peer had](old-batch-is-not-fetched-after-a-storm.md) | the simulator, in one seed of 200,000 |
| [Once a rescue had lost attestations, a new disk needed every member](old-rescue-keeps-a-new-disk-voting.md) | a tester on real processes |
| [One hollow batch at an honest peer let a liar have the entries of others given up](one-hollow-batch-excuses-others.md) | a review |
| [On a narrow link, a new disk never got its outlines](outlines-never-arrive.md) | a tester on real processes |
| [Validators that had been paused gave up entries that an observer was offering](pause-counts-as-the-wait-for-entries.md) | a tester on real processes |
| [A read that met its batch's deletion was told that the disk had failed](pruned-batch-is-called-unreadable.md) | a tester on real processes |
| [Batches were deleted before they were signed](pruned-before-signed.md) | a tester on real processes |
| [A server with `keep_epochs` fetched the whole history while the anchor log was empty](pruner-fetches-all-again.md) | a tester on real processes |
| [A new disk could not get a retired committee's batches from one peer while the anchor log was down](retired-history-waits-for-log.md) | a tester on real processes |
| [Validators deleted the last sound copies of a batch that had rotted in the log](rot-in-the-log-outlasts-the-copies.md) | a review, and then a tester on real processes |
| [A short `keep_epochs` slowed the return from a long outage](short-keep-slows-resuming.md) | a tester on real processes |
| [Validators gave entries up while the observer that had them was sending them over a narrow link](slow-observer-loses-its-entries.md) | a tester on real processes |
| [`status` doubted a sound mesh, if a pruning validator restarted without the log](status-fails-after-a-restart-without-the-log.md) | a tester on real processes |
| [`status` succeeded while one of the few who keep everything was recovering](status-passes-a-recovering-keeper.md) | a tester on real processes |
| [A stranger could keep an observer's copy from a validator until the entries were given up](strangers-crowd-out-offers.md) | a review |
| [A new disk that reached no copy of the old headers said `voting`](voting-with-no-holder.md) | a review of [an earlier fix](voting-without-the-outlines.md) |
| [A new disk could not get outlines from the peers that had the last ones](voting-without-the-outlines.md) | a tester on real processes |
| [Batches were deleted on the word of whatever answered at the anchor log's URL](wrong-anchor-log.md) | a tester on real processes |
| [A liar that claims batches which nobody has kept a new disk `recovering`](liar-keeps-a-disk-recovering.md) | a review |
| [One stranger could keep rescued validators `voting`](one-stranger-holds-validators-at-voting.md) | a tester on real processes |
