# A server answered from what it last knew

A server that had been paused, cut off or emptied could not tell that the chain had gone on, and denied what was final. [One rule](../../freshness.md) now decides when it may say so.

These are fixed. [The index](../../README.md#open-bugs) lists the others.

| bug | found by |
|---|---|
| [Behind a cache, an anchored batch was "not final yet"](caches-keep-refusals.md) | a tester on real processes |
| [A counted vote, sent again, was refused for good](counted-vote-is-refused.md) | a tester on real processes |
| [An anchor log that no validator could reach answered as if it were current](cut-off-log-answers-as-current.md) | a tester on real processes |
| [An observer that had fetched nothing called its history complete](empty-history-called-complete.md) | a review |
| [A validator without a quorum denied final batches on the word of a peer that had lost its disk](empty-peer-shows-a-pause.md) | a tester on real processes |
| [Honest servers denied a batch that a reader had just seen](final-batch-is-denied.md) | a review |
| [An observer that started from a liar's URL was ready, and denied anchored batches](first-url-holds-an-observer-back.md) | a tester on real processes |
| [One liar made every read of a client that started from its URL fail for good](first-url-says-not-kept.md) | a tester on real processes |
| [A log that lagged and f validators could call a final batch not final](lagging-log-counts-as-a-witness.md) | a tester on real processes |
| [An anchor log that was cut off vouched for validators that had left](lagging-log-hides-a-handover.md) | a review |
| [An old batch passed for the latest on the word of an anchor log that lagged](lagging-log-names-the-latest-batch.md) | a review |
| [A validator that had just restarted or woken refused a batch that it had served](last-batch-refused-on-coming-back.md) | the project's independent checker |
| [A validator that had just caught up gave an old attestation as the latest](latest-attestation-is-still-stale.md) | a tester on real processes |
| [One liar can make a validator that is cut off together with the anchor log deny final batches](liar-feigns-a-pause.md) | a review |
| [One liar could pass off the batch before the latest as the latest](liar-hides-the-latest-batch.md) | a review |
| [An emptied anchor log could say that it was ready, and deny the last batch that it had anchored](log-denies-a-batch-that-one-had-final.md) | a review |
| [An anchor log that was put back from a snapshot, out of the validators' reach, denied later batches](log-from-a-snapshot.md) | a review |
| [A validator that was cut off together with the anchor log denied final batches](log-on-the-minoritys-side.md) | a tester on real processes |
| [An emptied anchor log was ready on the word of newcomers who had signed nothing, and denied anchored batches](log-ready-on-newcomers-word.md) | a tester on real processes |
| [Newcomers that had missed the old committee's last batches said that they were ready, and denied them](newcomers-deny-old-batches.md) | a tester on real processes |
| [Before their era began, newcomers that were cut off denied anchored batches](newcomers-vouch-for-each-other.md) | a tester on real processes |
| [While the log restarted, an old agreed hash read as "none"](not-kept-is-final.md) | a tester on real processes |
| [Answers that waited out a pause could show a batch that a rescue had replaced](old-answers-outlast-a-pause.md) | a review |
| [A validator without a quorum took a slow peer's old heartbeats for proof that the mesh had paused](old-heartbeats-show-a-pause.md) | a tester on real processes |
| [A validator that was cut off across one cutoff denied that batch as it rejoined](one-batch-behind.md) | a tester on real processes |
| [One server could pass off an old registry, or an old batch, as the latest](one-server-rolls-registry-back.md) | a review |
| [`/v1/outcomes` passed off a batch that it could not read as not final](outcomes-stop-short-in-silence.md) | a review |
| [After a power cut, a server with nobody in reach withholds anchored batches](power-cut-loses-the-anchored-mark.md) | a tester on real processes |
| [Python called a submission's batch not final, if f + 1 validators lacked its entries](python-waits-at-hollow-validators.md) | a review |
| [With short epochs, a ready observer could not name the latest batch](ready-observer-refuses.md) | a test on real processes |
| [A validator with a quorum denied an anchored batch that it had signed itself](ready-signer-denies-a-batch.md) | a tester on real processes |
| [A validator was `ready` while it refused every vote](ready-while-refusing-all.md) | a tester on real processes |
| [A vote with a receipt was refused for good, if its packer had crashed](receipted-vote-is-still-refused.md) | a tester on real processes |
| [A validator that had once replaced its disk said `recovering` after every restart, while any peer was down](recovering-again-after-a-restart.md) | a tester on real processes |
| [A refilled anchor log said for a few seconds that it had no amendment which its batches named](refilled-log-denies-an-amendment.md) | a tester on real processes |
| [A restart made a validator forget that it had signed a batch, which it then denied](restart-forgets-a-signature.md) | a tester on real processes |
| [A roll call heard of only the first of a run of signed gaps](roll-call-hears-of-one-gap.md) | a review |
| [A settled submission was called pending, and a final batch not final](settled-submission-called-pending.md) | a review |
| [A validator without a quorum denied a batch that became final elsewhere just as the mesh split](signer-denies-the-last-batch.md) | a tester on real processes |
| [A validator that woke with nobody in reach showed replaced batches for a moment](sleeper-believes-heartbeats-from-before-its-pause.md) | a tester on real processes |
| [A validator that had just heard of a rescue withheld batches that the rescue had kept](sleeper-withholds-what-a-rescue-kept.md) | the outside check |
| [Sleepers and observers served batches that a rescue had replaced](sleepers-serve-replaced-batches.md) | the outside check |
| [On very slow links, no validator ever named the latest batch](slow-links-have-no-latest.md) | a tester on real processes |
| [A validator with slow links to its peers denied anchored batches](slow-peers-word-is-old.md) | a tester on real processes |
| [A validator with slow links denied final batches, if the anchor log was on its side of them](slow-quorum-and-a-lagging-log.md) | a tester on real processes |
| [Slow syncs passed for a missing quorum](slow-syncs-pass-for-no-quorum.md) | a tester on real processes |
| [A wiped or restored anchor log denied anchored batches, and said that it was ready](stale-anchor-log.md) | the outside check |
| [A server that might be behind gave an old attestation as the latest](stale-latest-attestation.md) | a tester on real processes |
| [An observer that was cut off denied anchored batches](stale-observer-denies-batches.md) | a review |
| [A validator that was paused, cut off or restored denied anchored batches, and said that it was ready](stale-validator-denies-batches.md) | the outside check |
| [A stream kept its reader waiting at a server that was behind](stream-beats-while-behind.md) | a review |
| [A machine that had been suspended answered from before its suspension](suspended-machine.md) | a tester on real processes |
| [An empty anchor log whose clock had yet to be set said that it was ready, and denied anchored batches](unset-clock-makes-an-empty-log-ready.md) | a tester on real processes |
| [A validator that woke into an outage held submissions instead of refusing them](wakes-into-an-outage.md) | the outside check |
| [A validator that had lost its disk said that there were no handovers](wiped-validator-denies-handovers.md) | a tester on real processes |
| [Validators that had just woken made an emptied anchor log deny a batch that it had anchored](woken-validators-mislead-the-log.md) | a tester on real processes |
| [Validators that restarted in an outage without the log called no old batch settled](restart-unsettles-old-batches.md) | an independent test of the clients |
