# A rescue lost, repeated or revived something

A rescue gathers what survives on many disks, among liars, and voids the rest. Each of these was one more order in which that could happen. See [the design](../../rescue.md).

These are fixed. [The index](../../README.md#open-bugs) lists the others.

| bug | found by |
|---|---|
| [A validator that came back soon after a rescue dropped the submissions that only its disk held](absent-disk-breaks-receipts.md) | the outside check |
| [A disk that was away for two rescues dropped its submissions, although it came back within their window](absent-disk-misses-two-rescues.md) | a review |
| [Submissions that only an absent operator's disk held were never listed if it returned after their window](absent-disk-returns-too-late.md) | the outside check |
| [A backup copied over the data folder still brought replaced batches back](backup-hides-replaced-batches.md) | a tester on real processes |
| [One unreadable sector could keep a rescue from being signed](bad-sector-blocks-a-rescue.md) | a tester on real processes |
| [New disks that fetched a batch twice after a rescue listed its submissions again](batch-fetched-twice-is-listed-again.md) | the simulator, in one seed of 200,000 |
| [A rescue from an empty log replaced the whole history unasked](blank-key-folders-vouch-for-an-empty-log.md) | a tester, by reading |
| [A rescue that was called off could be given to an anchor log that was being refilled](called-off-rescue.md) | a review |
| [A change of committee made every rescued validator fail `/readyz`](change-unreadies-all-the-rescued.md) | a tester on real processes |
| [Whoever collected a rescue could skip the check of copies](collector-skips-the-check-of-copies.md) | a review, and then a tester on real processes |
| [Whoever collected a rescue could skip its other checks](collector-skips-the-rest.md) | a review |
| [Damage to a disk brought back two things that a rescue had voided](damage-revives-what-a-rescue-voided.md) | a review |
| [Signing a rescue again did not mend a deposit that the anchor log's disk had damaged](damaged-deposit-stays-damaged.md) | a tester on real processes |
| [A rescue is refused if the anchor log's last batch is damaged and no server has the next one](damaged-last-batch-blocks-a-rescue.md) | a tester on real processes, and a review |
| [While the anchor log's last batch was damaged, `rescue sign` copied nothing from an observer](damaged-last-batch-stops-the-copying.md) | a tester on real processes |
| [Validators that were one batch behind at a rescue listed old submissions again](disks-one-batch-behind-list-again.md) | the simulator, and a tester on real processes |
| [A rescue broke a receipt that a signer had kept, if the anchor log lost its disk before the mesh started](emptied-log-loses-signers-parcels.md) | a tester on real processes |
| [An anchor log on an empty folder took batches that a rescue had replaced](empty-log-takes-replaced-batches.md) | the outside check |
| [A rescue lost an anchored batch's entries although its parcels had survived on several disks](entries-survive-only-in-pieces.md) | a review |
| [A liar's fork broke a receipt after a rescue](fork-breaks-receipt-in-rescue.md) | the simulator |
| [Forks that liars had left on honest disks could crowd a receipt's branch out of a rescue](forks-crowd-out-a-receipt.md) | a review |
| [With their key folders full, validators settled batches that they did not hold](full-key-folder-settles-batches.md) | a review, and then a tester on real processes |
| [After a restart of the anchor log, a rescue replaced batches that signers or their observer still held](give-up-before-the-log-can-take-copies.md) | a tester on real processes |
| [A rescue lost the entries of an anchored batch that the intact disks had only signed](last-entries-lost-in-a-rescue.md) | a tester on real processes |
| [A rescue broke a receipt that its last signer had kept, if the anchor log lost its disk before the mesh started](last-signers-parcels.md) | a review |
| [A rescue broke the receipts that an intact disk held, if that disk started late](late-disk-breaks-receipts.md) | the outside check |
| [Votes were listed twice after a rescue, if the one good disk signed and started late](late-signer-lets-votes-be-listed-twice.md) | a review |
| [One liar could hold up `rescue sign` for over a minute, or make it take hundreds of megabytes](liar-holds-up-a-rescue.md) | a review |
| [A liar could pass off a batch or a receipt that a rescue replaced](liar-passes-off-a-replaced-batch.md) | a review |
| [The anchor log could anchor a replaced or a rival history](log-anchors-another-history.md) | a review |
| [An anchor log that knew its batches to be replaced served them again after each restart](log-forgets-that-it-holds-replaced-batches.md) | a tester on real processes |
| [The anchor log went on after it had failed to write a signer's parcels](log-goes-on-after-failing-to-keep-parcels.md) | a review |
| [A liar's endless lane on the anchor log made a rescue lose honest lanes' receipts](long-lane-spoils-a-rescue.md) | a tester on real processes |
| [One lost header and one absentee kept a rescued mesh unready](lost-outline-keeps-the-mesh-unready.md) | a tester on real processes |
| [A quorum of rescued validators gave up headers that the last good disk had](many-rescued-still-vote-without-outlines.md) | a tester on real processes |
| [A cut-off server could look a name up in a registry that a rescue had replaced](name-from-a-replaced-registry.md) | a review |
| [A liar whose URL is all that a reader knows can show it a rescue that was called off](named-log-tells-of-a-called-off-rescue.md) | a review |
| [In a rescue, a newcomer that had lost its disk was told that it had nothing to sign](newcomer-is-told-not-to-sign.md) | a tester on real processes |
| [A rescue during a change of committee counted a copy that could never be listed](newcomers-copy-counts-in-a-rescue.md) | a tester on real processes |
| [An emptied anchor log with handovers from before a rescue anchors replaced batches](old-handovers-let-in-replaced-batches.md) | a tester on real processes |
| [With an older anchor log, `rescue sign` failed only after it had bound the validator](old-log-binds-a-signer.md) | a tester on real processes |
| [One bad byte, or one failed read, hid the batches in a key folder](one-bad-byte-hides-held-batches.md) | a review, and then a tester on real processes |
| [A rescue broke a receipt that a signer kept, if that signer stayed away, the anchor log failed, and too few had a copy](one-copy-is-not-enough-in-a-rescue.md) | a review |
| [One validator's restart made all the other rescued ones fail `/readyz`](one-restart-unreadies-all-the-rescued.md) | a tester on real processes |
| [One stale server passed for f + 1 witnesses of a rescue](one-stale-server-witnesses-a-rescue.md) | a tester on real processes |
| [A reader with one URL could not tell whether there was a rescue](one-url-hides-a-rescue.md) | a review |
| [After a rescue, a receipted vote on an intact disk was lost with its bundle](orphan-is-lost-with-its-bundle.md) | a review, and then a tester on real processes |
| [After a rescue, a validator's own orphans made its first client wait a whole beat](orphans-take-the-first-beat.md) | a review |
| [An open status page went on showing a batch that a rescue had replaced](page-keeps-replaced-batch.md) | a tester, in a browser against real processes |
| [After a rescue, every validator passed `/readyz` while one had the only entries](readyz-hides-the-last-copy.md) | a review of [an earlier fix](voting-hides-the-last-copy.md) |
| [A committee that a rescue had replaced gave void receipts until it heard the anchor log or the rescued mesh](replaced-committee-gives-void-receipts.md) | the outside check |
| [A committee that a rescue had replaced went on giving receipts, although it could reach the rescued mesh](replaced-committee-ignores-the-old-one.md) | the outside check |
| [A validator that held a replaced handover could learn of the rescue only from the anchor log](replaced-handover-needs-the-log.md) | a review |
| [After a rescue, a liar could answer a resent submission with a void receipt](replayed-receipt-after-a-rescue.md) | a tester on real processes |
| [A rescue that must give up a change of committee can be refused for ever](rescue-cannot-give-up-a-handover.md) | a tester on real processes |
| [A rescue's signers began its era a second time when their data was put back to just after they signed](rescue-era-begun-twice.md) | the outside check |
| [A rescued mesh was stuck for want of an amendment](rescue-lacks-amendment.md) | a review |
| [A rescue could happen a second time, although a server in reach proved the first](rescue-repeated-beside-its-proof.md) | a review |
| [A rescue replaced final batches in silence, though a copy was left](rescue-replaces-final-batches.md) | a review |
| [A rescue replaced final batches whose copies were merely out of reach](rescue-replaces-what-is-out-of-reach.md) | the outside check |
| [Operators could sign a rescue again after it had happened, if the log was put back to before it](rescue-signed-twice-on-old-log.md) | a review |
| [A rescue undid the amendments of the batches that it gave up](rescue-undoes-amendments.md) | a review |
| [A rescue replaced final batches unasked, and an observer erased the last copy](rescue-with-old-key-folders-is-silent.md) | a review, and then a tester on real processes |
| [The log anchored a batch before it had the amendment](rescue-without-the-amendment-halts.md) | a review, and then a tester on real processes |
| [Rescued validators said `ready` while an absent disk had the only attestations](rescued-are-ready-without-attestations.md) | a tester on real processes |
| [Rescued validators said `voting` while one disk had the only attestations](rescued-vote-without-attestations.md) | a review of [the fix for old headers](rescued-vote-without-outlines.md) |
| [Rescued validators said `voting` while one disk had the only old headers](rescued-vote-without-outlines.md) | a tester on real processes |
| [A submission that was sent again after a rescue was listed twice](resent-after-a-rescue.md) | the outside check |
| [Just after a rescue, each restart waited an epoch for an anchor log that was down](restart-waits-for-the-logs-parcels.md) | a tester on real processes |
| [A liar could break its own receipt in a rescue, if the one disk that kept it signed but did not start](rival-parcel-at-the-log.md) | a review |
| [The anchor log's roll call could wait for ever during a rescue](roll-call-never-ends.md) | a tester on real processes |
| [One rotten batch kept `without_entries` from taking the later ones](rot-blocks-later-batches-without-entries.md) | a tester on real processes |
| [`rescue sign` told the operator of a good disk to move it aside, though an observer could fill the log](sign-tells-a-pruned-disk-to-move-aside.md) | a tester on real processes |
| [An operator who had signed a rescue with an older release was told to refill a sound log](signed-before-the-upgrade.md) | a tester on real processes |
| [`rescue sign` succeeded although it could not copy the earlier signers' submissions](signer-copies-nothing.md) | a tester on real processes |
| [After signing a rescue twice, a validator no longer recorded its final batches in its key folder](signing-twice-turns-off-final-before.md) | a tester on real processes |
| [The simulator excused more after a rescue than the documents do](simulator-excuses-too-much.md) | a review |
| [The first receipt after a rescue took over two epochs](slow-receipts-after-a-rescue.md) | the simulator |
| [An anchor log that was put back to before a rescue could take the batches that the rescue replaced](snapshot-of-the-log-misses-a-rescue.md) | a review |
| [Validators that had only fetched a stale peer's batches passed for witnesses of a rescue](started-disks-witness-a-rescue.md) | a tester on real processes |
| [`tidemark status` counted validators that had pruned a batch as its holders](status-counts-pruned-as-holders.md) | a tester on real processes |
| [A copy that survived a rescue in a parcel was listed a second time](survivor-listed-twice.md) | a review |
| [After a quick rescue, a submission was called too late an epoch early](too-late-too-early.md) | the outside check |
| [After a rescue, every check passed while one disk had the only entries](voting-hides-the-last-copy.md) | a review, and then a tester on real processes |
| [Without a recipe, stray parcels kept a batch from being computed again](entries-need-a-recipe.md) | the second reading of a changed test |
| [The contract kept a batch that a rescue gave up, and refused the one that the mesh served](contract-keeps-a-given-up-batch.md) | a review |
| [A redeemable vote's outcome was `absent`, or stayed `redeemable` once it was listed](redeemable-outcome-is-absent.md) | a review |
| [After two rescues, a key that was revoked between them had a vote listed](revoked-key-is-redeemed.md) | an independent test of the epochs that a rescue gives up |
