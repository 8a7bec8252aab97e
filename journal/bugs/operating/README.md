# A process or a command misled its operator

Signals, settings, hints and logs.

These are fixed. [The index](../../README.md#open-bugs) lists the others.

| bug | found by |
|---|---|
| [`amend sign` advised `tidemark init` where that was forbidden, or would be refused](amend-sign-advises-init.md) | a review |
| [A validator without a seat completed an upgrade that found no quorum](benched-adopts-a-failed-upgrade.md) | a tester on real processes |
| [`upgrade --cancel` completed the upgrade that it said was withdrawn](cancel-completes-an-upgrade.md) | a tester on real processes |
| [The ceremony's hints sent an operator to the founding folder](ceremony-hint-names-wrong-folder.md) | a review |
| [The upgrade's check passed settings with which no program could start](check-passes-what-cannot-start.md) | a tester on real processes |
| [In a container, a validator that was still starting ignored SIGTERM](container-misses-sigterm.md) | a review |
| [A second `devnet` deleted the files that the user had put in its folder](devnet-deletes-users-files.md) | a review |
| [A ceremony published URLs that could not work, and one that was listed twice counted twice](enrolment-takes-unusable-urls.md) | a tester on real processes |
| [A failed write of the program's copy was only a warning](failed-copy-is-only-a-warning.md) | a tester on real processes |
| [After a failed `exec`, any reader who hung up killed the validator](failed-handover-lets-clients-kill.md) | a tester on real processes |
| [A validator hung if nobody read its standard error, and said that it was ready](full-standard-error.md) | a tester on real processes |
| [A liar's error text reached terminals and logs as it was](liars-words-reach-the-terminal.md) | a review |
| [No alert warned that the anchor log's disk was filling](logs-disk-raises-no-alert.md) | a tester on real processes |
| [A founder that had lost its coin share was not told what to do](lost-share-is-not-explained.md) | a review |
| [A misspelt log level turned all logging off](misspelt-log-level.md) | a tester on real processes |
| [A disk that was replaced before an upgrade started the next release at once](new-disk-runs-the-next-release.md) | a tester on real processes |
| [After a restore, a validator was ready for an upgrade that it could not make](ready-without-its-copy.md) | a tester on real processes |
| [A process whose program file had been replaced exited when it learned of a rescue](replaced-program-cannot-start-afresh.md) | a tester on real processes |
| [A process that is starting afresh after a rescue could die of a broken pipe](restart-dies-of-a-broken-pipe.md) | a review |
| [A setting at the end of the file was ignored](setting-below-peers.md) | a tester on real processes |
| [SIGHUP killed a validator that was replacing its program](sighup-during-a-switch.md) | a tester on real processes |
| [A process that started afresh after a rescue could die of SIGPIPE](sigpipe-on-starting-afresh.md) | the independent checker, on a busy machine |
| [A SIGTERM can be lost in the instant that a process starts afresh after a rescue](sigterm-lost-at-the-last-instant.md) | a tester on real processes |
| [A process that was starting afresh after a rescue ignored SIGTERM](sigterm-lost-in-a-restart.md) | a tester on real processes |
| [`tidemark status` counted validators that lack old batches as ready](status-counts-voting-as-ready.md) | a review |
| [An anchor log that could never go on drew no warning](stuck-log-is-silent.md) | a tester on real processes |
