# A process or a command misled its operator

Signals, settings, hints and logs.

These are fixed. [The index](../../README.md#open-bugs) lists the others.

| bug | found by |
|---|---|
| [`amend sign` advised `tidemark init` where that was forbidden, or would be refused](amend-sign-advises-init.md) | a review |
| [An `SSL_CERT_FILE` with a byte order mark was taken as empty](authority-file-is-misread.md) | a tester on real processes |
| [A validator without a seat completed an upgrade that found no quorum](benched-adopts-a-failed-upgrade.md) | a tester on real processes |
| [A reload swapped a good certificate for a broken chain](broken-chain-replaces-good-one.md) | a tester on real processes |
| [`upgrade --cancel` completed the upgrade that it said was withdrawn](cancel-completes-an-upgrade.md) | a tester on real processes |
| [`upgrade --cancel` deleted files in a folder that was not the validator's](cancel-empties-another-folder.md) | a tester on real processes |
| [The ceremony's hints sent an operator to the founding folder](ceremony-hint-names-wrong-folder.md) | a review |
| [The upgrade's check passed settings with which no program could start](check-passes-what-cannot-start.md) | a tester on real processes |
| [In a container, a validator that was still starting ignored SIGTERM](container-misses-sigterm.md) | a review |
| [A second `devnet` deleted the files that the user had put in its folder](devnet-deletes-users-files.md) | a review |
| [`amend sign` printed a draft's terminal escapes](draft-steers-the-terminal.md) | a tester on real processes |
| [An empty `SSL_CERT_FILE` hid `SSL_CERT_DIR`](empty-cert-file-hides-dir.md) | a tester, by reading |
| [A ceremony published URLs that could not work, and one that was listed twice counted twice](enrolment-takes-unusable-urls.md) | a tester on real processes |
| [A failed write of the program's copy was only a warning](failed-copy-is-only-a-warning.md) | a tester on real processes |
| [After a failed `exec`, any reader who hung up killed the validator](failed-handover-lets-clients-kill.md) | a tester on real processes |
| [A variable that said `false` did not override the settings file](false-does-not-override-the-file.md) | a tester on real processes |
| [A validator hung if nobody read its standard error, and said that it was ready](full-standard-error.md) | a tester on real processes |
| [One crash after a partial upgrade halted the mesh](half-upgrade-halts-the-mesh.md) | a review, and then a tester on real processes |
| [`join` kept a rehearsal's files, or failed on them at its very end](join-keeps-a-rehearsals-mesh.md) | a tester on real processes and a review |
| [`join` waited for ever on a split that a silent operator could have settled](join-waits-for-ever.md) | a tester on real processes |
| [A founding stalled because `join` left before its endorsement was delivered](last-endorsement-stays-home.md) | a tester on real processes |
| [A validator that was down at an upgrade ran the old program for three epochs](late-starter-runs-the-old-program.md) | a tester on real processes |
| [A liar's error text reached terminals and logs as it was](liars-words-reach-the-terminal.md) | a review |
| [No alert warned that the anchor log's disk was filling](logs-disk-raises-no-alert.md) | a tester on real processes |
| [A founder that had lost its coin share was not told what to do](lost-share-is-not-explained.md) | a review |
| [A misspelt log level turned all logging off](misspelt-log-level.md) | a tester on real processes |
| [A new private authority stopped anchoring at the log's next restart](new-authority-needs-a-restart.md) | a tester on real processes |
| [A disk that was replaced before an upgrade started the next release at once](new-disk-runs-the-next-release.md) | a tester on real processes |
| [A validator with a new disk completed an upgrade alone, and was stranded](new-disk-settles-alone.md) | a tester on real processes |
| [After the move to the Debian package, the anchor log could not start](package-locks-the-log-out.md) | a tester on real processes |
| [A paused validator completed an upgrade that had made no batch](pause-adopts-a-failed-upgrade.md) | a tester on real processes |
| [A validator that was paused at the switch called off an upgrade that had succeeded](pause-calls-off-an-upgrade.md) | a tester on real processes |
| [A next program that cannot read the plan, or a `noexec` data folder, allows no scheduled upgrade (not a bug)](plan-unreadable.md) | a review |
| [After a restore, a validator was ready for an upgrade that it could not make](ready-without-its-copy.md) | a tester on real processes |
| [A withdrawn release could take over at a restart, once another was scheduled](replaced-plan-is-forgotten.md) | a review |
| [A process whose program file had been replaced exited when it learned of a rescue](replaced-program-cannot-start-afresh.md) | a tester on real processes |
| [A validator that was down at the switch called off an upgrade that the others had completed](restart-calls-off-a-finished-upgrade.md) | a tester on real processes |
| [A process that is starting afresh after a rescue could die of a broken pipe](restart-dies-of-a-broken-pipe.md) | a review |
| [A validator that was restored after an upgrade ran the old release](restore-brings-back-the-old-release.md) | a tester on real processes |
| [A validator that was restored from before an upgrade, and started while cut off, stayed on the old release](restored-while-cut-off.md) | a review of an earlier fix |
| [A process with no seat could not follow validators that ran `30db6329`](seatless-cannot-follow-the-last-release.md) | a tester on real processes |
| [A setting at the end of the file was ignored](setting-below-peers.md) | a tester on real processes |
| [Settings that could never work were taken, and ordinary ones were not](settings-that-never-work.md) | a tester on real processes |
| [`30db6329` could give an upgrade up just after another validator had completed it](old-rule-gives-up.md) | the rule's model |
| [A rescue or a restore during an unfinished upgrade stopped the mesh, or made second batches](disaster-during-an-upgrade.md) | a tester on real processes |
| [SIGHUP killed a validator that was replacing its program](sighup-during-a-switch.md) | a tester on real processes |
| [A process that started afresh after a rescue could die of SIGPIPE](sigpipe-on-starting-afresh.md) | the independent checker, on a busy machine |
| [A SIGTERM can be lost in the instant that a process starts afresh after a rescue](sigterm-lost-at-the-last-instant.md) | a tester on real processes |
| [A process that was starting afresh after a rescue ignored SIGTERM](sigterm-lost-in-a-restart.md) | a tester on real processes |
| [A mailbox on a slow link never got a dealing](slow-mailbox-gets-no-dealings.md) | a tester on real processes |
| [`tidemark status` counted validators that lack old batches as ready](status-counts-voting-as-ready.md) | a review |
| [`tidemark status` succeeded while one disk, or none in reach, had the old entries](status-passes-with-one-copy.md) | a tester on real processes |
| [An anchor log that could never go on drew no warning](stuck-log-is-silent.md) | a tester on real processes |
| [Under a strict umask, root's `ceremony join` left settings that the validator could not read](umask-hides-the-settings.md) | a tester on real processes |
| [An `SSL_CERT_FILE` that was made readable was not read again](unreadable-authorities-stay-unread.md) | a tester, by reading |
| [A cut at an upgrade's first batch stranded a validator](upgrade-strands-one.md) | a review, and then a tester on real processes |
| [The metrics counted a request that was refused whole as one submission](whole-refusal-counts-once.md) | a tester on real processes |
| [A leaver's status page said that 0 of 0 validators were reachable](leavers-page-counts-nobody.md) | a tester on real processes |
| [Liars could leave a few validators in the new format after an upgrade had gone back](liars-strand-a-few-upgraders.md) | a review of the rule |
| [A validator's name could hold line breaks and escape codes](name-steers-the-terminal.md) | a review |
| [After a slow check, a validator left a program that had begun to work again](slow-check-leaves-a-working-program.md) | a tester on real processes |
| [Two settings were refused with a false cause, and a summary replaced a link](three-misleading-refusals.md) | an independent test of the commands |
| [`upgrade` waited for a stalled validator before it refused a release that is too old](refusal-waits-for-a-stalled-validator.md) | a test that hung on a busy machine |
