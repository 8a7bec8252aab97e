# A process or a command misled its operator

Signals, settings, hints and logs.

These are fixed. [The index](../../README.md#open-bugs) lists the others.

| bug | found by |
|---|---|
| [`amend sign` advised `tidemark init` where that was forbidden, or would be refused](amend-sign-advises-init.md) | a review |
| [The ceremony's hints sent an operator to the founding folder](ceremony-hint-names-wrong-folder.md) | a review |
| [In a container, a validator that was still starting ignored SIGTERM](container-misses-sigterm.md) | a review |
| [A second `devnet` deleted the files that the user had put in its folder](devnet-deletes-users-files.md) | a review |
| [A validator hung if nobody read its standard error, and said that it was ready](full-standard-error.md) | a tester on real processes |
| [A liar's error text reached terminals and logs as it was](liars-words-reach-the-terminal.md) | a review |
| [A founder that had lost its coin share was not told what to do](lost-share-is-not-explained.md) | a review |
| [A misspelt log level turned all logging off](misspelt-log-level.md) | a tester on real processes |
| [A process whose program file had been replaced exited when it learned of a rescue](replaced-program-cannot-start-afresh.md) | a tester on real processes |
| [A setting at the end of the file was ignored](setting-below-peers.md) | a tester on real processes |
| [A process that started afresh after a rescue could die of SIGPIPE](sigpipe-on-starting-afresh.md) | the independent checker, on a busy machine |
| [A process that was starting afresh after a rescue ignored SIGTERM](sigterm-lost-in-a-restart.md) | a tester on real processes |
| [`tidemark status` counted validators that lack old batches as ready](status-counts-voting-as-ready.md) | a review |
| [An anchor log that could never go on drew no warning](stuck-log-is-silent.md) | a tester on real processes |
