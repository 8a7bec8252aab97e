# A disk was old, damaged or failing

A process trusted a backup, a damaged file or a write that had not ended. See [storage](../../storage.md).

These are fixed. [The index](../../README.md#open-bugs) lists the others.

| bug | found by |
|---|---|
| [`amend sign` emptied the amendment's file if it was killed as it wrote](amend-sign-empties-the-file.md) | a tester on real processes |
| [A backup that was copied over a data folder made a validator serve replaced batches for good](backup-copied-over-the-folder.md) | a tester on real processes |
| [Validators on old backups fetched the batches they lacked, voted again, and broke a receipt](backups-catch-up-and-vote-again.md) | a tester on real processes |
| [One damaged batch hid the good ones before it from a stream](damage-hides-a-streams-batches.md) | a tester on real processes |
| [One damaged batch near the end of the archive took the sound ones after it](damage-takes-sound-batches.md) | a tester on real processes |
| [A damaged batch in the anchor log was never mended](damaged-batch-in-the-log.md) | the outside check |
| [A validator found its disk damaged, and was ready without reading it back](damaged-disk-is-not-read-back.md) | a tester on real processes |
| [Proof that the write-ahead log was damaged was thrown away](damaged-wal-taken-for-torn.md) | a review |
| [A failed write in the key folder was only a warning](failed-records-were-only-warnings.md) | a tester on real processes |
| [One flipped bit in the archive made a read take gigabytes](flipped-length-reads-gigabytes.md) | a review |
| [A passing read error hid the batches that had been set aside](hidden-patches-are-never-put-back.md) | a tester on real processes |
| [A validator whose disk hung never answered submissions](hung-disk-never-answers.md) | a tester on real processes |
| [An anchor log whose disk hung said that it was ready](hung-log-says-ready.md) | a tester on real processes |
| [`init` passed off lost disks as new ones, so their validators could sign twice](init-after-lost-disks.md) | a review |
| [A backup of a running validator's key folder failed now and then](key-folder-backup-fails.md) | a tester on real processes |
| [`keygen` could not be run again after it was killed](keygen-cannot-be-run-again.md) | a tester on real processes |
| [A kill could leave an empty genesis or card, and the step could not be repeated](kill-leaves-empty-genesis.md) | a review |
| [The write-ahead log gained records under an unchanged label](label-did-not-rise.md) | a review |
| [One flipped bit near the end of the anchor log cost it up to 16 batches, which it then denied](log-cuts-its-end.md) | a review |
| [One bad block can take the anchor log back further than validators keep batches for it](log-cuts-past-its-tail.md) | a tester on real processes |
| [The anchor log took a backup from before the upgrade for its own folder, even after `touch LABEL`](log-trusts-an-unstamped-copy.md) | a tester on real processes |
| [445 lost bytes made an honest validator fork](lost-log-end-forks-a-lane.md) | a tester on real processes |
| [Settings that worked were refused once the disk was new](new-disk-refuses-settings.md) | a tester on real processes |
| [A key folder from an old backup revived an era that was over](old-key-folder-revives-an-era.md) | a review |
| [Read errors that passed in seconds made a validator store its history twice](passing-read-errors-double-the-disk.md) | a tester on real processes |
| [Read errors that pass made a validator overwrite a retired key's attestations](passing-read-errors-erase-attestations.md) | a tester on real processes |
| [Read errors that lasted a few seconds made a server erase its archive](passing-read-errors-erase-the-archive.md) | a tester on real processes |
| [A quorum that went back to its backups signed second batches for anchored epochs](quorum-from-backups.md) | the outside check |
| [One failed read at a start deleted sound final batches](read-error-cuts-archive.md) | a tester on real processes |
| [A rebuilt index let the next start cut sound batches off](rebuilt-index-cuts-sound-batches.md) | a tester on real processes |
| [A second run published a secret that was not on disk](rerun-trusts-an-unsynced-secret.md) | a tester on real processes |
| [A restart made a validator with a damaged archive say that it was ready](restart-forgets-damage.md) | a review |
| [A restored quorum passed for intact, lost receipts and signed second batches](restored-quorum-passes-for-intact.md) | a tester on real processes |
| [A folder that was copied in two passes had its sound write-ahead log deleted](second-copy-pass-erases-the-wal.md) | a tester on real processes |
| [A key backup that was copied over the key folder could stop a rescued mesh for good](second-final-record.md) | a tester on real processes |
| [A validator that keeps little could not restart after a long outage of the anchor log](too-many-open-files.md) | a review |
| [Intact disks were taken for old ones if f + 1 validators had once started without them](unmounted-disks-taken-for-old.md) | the outside check |
| [An unreadable sector among the attestations was never mended](unreadable-attestations-never-mend.md) | a tester on real processes |
| [One unreadable sector kept a server from starting](unreadable-sector-stops-the-start.md) | a review, and then a tester on real processes |
| [The key folder that a move left behind was a witness of a rescue](sealed-original-witnesses-a-rescue.md) | an independent test of moves and restores, before their release |
| [The last release ran a sealed original, and left stamps that made sound disks look lost](last-release-and-the-stamps.md) | an independent test of moves and restores, before their release |
| [A validator could not be moved off a full disk](full-disk-cannot-be-moved.md) | an independent test of moves and restores |
| [A newcomer that lost its disk before its era stayed `recovering`](newcomer-on-a-new-disk-never-recovers.md) | an independent test of the core |
| [A power cut soon after a move emptied the copy, and the original was sealed](power-cut-undoes-a-move.md) | an independent test of the operator's tools |
| [A power cut in the middle of a move lost both folders](power-cut-voids-a-ticket.md) | an independent test of the operator's tools |
| [Each start read every unanchored batch again](start-rereads-unanchored-batches.md) | an independent test of the core |
| [A key backup that had been started once let an old data disk pass for sound](key-backup-started-twice-passes-for-sound.md) | an independent test of the rule for restored key folders |
