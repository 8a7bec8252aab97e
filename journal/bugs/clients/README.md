# A client gave up, waited too long or crashed

A server that was silent or odd was not passed over. Many were written twice, until [Python used the Rust client](../../python-binding.md).

These are fixed. [The index](../../README.md#open-bugs) lists the others.

| bug | found by |
|---|---|
| [`tidemark batch --project` showed a result for a project that does not exist](batch-invents-a-project.md) | a tester on real processes |
| [One liar could crash the Python client with a reply that broke half way](broken-reply-crashes-python.md) | a tester on real processes |
| [Validators that were not yet upgraded refused every request that named its crowd](crowd-refused-by-older-validators.md) | a tester on real processes |
| [Honest snapshotters cancelled their own votes](epoch-from-the-clock-makes-conflicts.md) | a review, on real processes |
| [A client that started from an observer's URL never read from it](first-observer-is-never-asked.md) | a tester on real processes |
| [`batch --follow` skipped batches if it was started during an outage](follow-begun-in-an-outage-skips-batches.md) | a tester on real processes |
| [`batch --follow` ended if every server was down for a moment](follow-ends-in-an-outage.md) | a tester on real processes |
| [`batch --follow` skipped batches if the anchor log was down too](follow-skips-if-the-log-is-down-too.md) | a tester on real processes |
| [An anchor log that hung made votes late](hung-log-makes-votes-late.md) | a tester on real processes |
| [Validators that hung held up every command for 8 to 16 s](hung-validators-delay-commands.md) | a review |
| [One liar could crash the Python client](liar-crashes-python.md) | a review |
| [A name could not be looked up in the first epochs of an outage](names-fail-in-a-short-outage.md) | a tester on real processes |
| [A client that started from an observer's URL did not ask it for batches](observer-is-not-asked-for-batches.md) | a tester on real processes |
| [The Rust client stopped waiting for a fate when every validator was `recovering` for a moment](outcomes-gives-up-at-once.md) | a test on a busy machine |
| [An odd list of URLs crashed the Python client](python-crashes-on-odd-urls.md) | a tester on real processes |
| [After a rescue, a running Python client sent one project's votes to another](python-keeps-a-replaced-name.md) | a tester on real processes |
| [The Python package had a name that is a stranger's on PyPI](python-name-is-a-strangers.md) | a review |
| [After `connect`, Python called project "7" unknown](python-number-as-text.md) | a tester on real processes |
| [One paused validator made Python's `outcomes` fail](python-reads-wait-for-a-paused-validator.md) | a tester on real processes |
| [Python's `result` failed while the validators were down, although the anchor log had it](python-result-ignores-the-log.md) | a tester on real processes |
| [In Python one unknown name lost every vote of a `submit_many`](python-unknown-name-loses-votes.md) | a tester on real processes |
| [Python's `result` waited 15 s for silent validators before it asked the anchor log](python-waits-before-asking-the-log.md) | a tester on real processes |
| [Python's `result("latest", …)` hung](result-of-latest-hangs.md) | a review |
| [After a rescue, a Rust submitter kept a number that was no longer its own](rust-keeps-a-replaced-number.md) | a review |
| [A slow anchor log moved a hash into the next epoch](slow-log-moves-a-hash.md) | a review |
| [Python's `to_cid` named another object](to-cid-names-another-object.md) | a review |
| [Replies that were left unread stalled all of a client's other requests to that server](unread-replies-stall-a-client.md) | a review |
| [`verify` spoke of a bad proof when no validator could tell, and `--wait` gave up in an outage](verify-blames-the-proof.md) | a tester on real processes |
| [`verify` exited with 1 on a good receipt when no validator answered](verify-fails-when-no-validator-answers.md) | a tester on real processes |
| [`--wait` failed on a kept receipt while validators had yet to fetch its batch](wait-gives-up-on-validators-that-lag.md) | a tester on real processes |
