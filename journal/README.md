# Journal

One file for each decision: the problem and how we knew, what was tried with its numbers, why one option
won, and our wrong guesses.

| | |
|---|---|
| [job.md](job.md) | what Tidemark is for, and how it is judged |
| [lanes.md](lanes.md) | lanes against flooding, and clients that send to many |
| [streams.md](streams.md) | lanes streamed by cursor, in place of timers that send again |
| [liars-costs.md](liars-costs.md) | one allowance, one verdict and one fetcher, and gluts at the cutoff |
| [rushes.md](rushes.md) | where a rush at the cutoff lost its votes, and how they are counted now |
| [clock.md](clock.md) | closing epochs by a clock that f validators cannot move |
| [receipts.md](receipts.md) | receipts in one round trip |
| [common-subset.md](common-subset.md) | "vote on each" against "pick one" |
| [favourite.md](favourite.md) | who proposes the subset, and what liars can do about it |
| [open-epochs.md](open-epochs.md) | a bounded backlog, gaps, and validators that forget |
| [libraries.md](libraries.md) | what we did not write |
| [storage.md](storage.md) | our own journal against a key-value store |
| [history.md](history.md) | voting before the history is there, keeping less, and observers |
| [readers-and-rescues.md](readers-and-rescues.md) | when a reader asks the anchor log whether a batch was replaced |
| [eras.md](eras.md) | one floor, one follower, a rescue as a new era, and how an era ends |
| [rescue.md](rescue.md) | the commands for a rescue, and keeping the handovers |
| [ceremony.md](ceremony.md) | a coin key with no dealer, and how its secrets end |
| [ceremony-by-proposal.md](ceremony-by-proposal.md) | a ceremony that runs by itself, without f of its operators |
| [spare-handovers.md](spare-handovers.md) | what the anchor log keeps apart from its data |
| [freshness.md](freshness.md) | one rule for when a server may say "not final" |
| [contract.md](contract.md) | a proof that a contract can afford |
| [links.md](links.md) | delays, cuts and processes without root |
| [baseline.md](baseline.md) | the first version that did the job, and its figures |
| [signature-checks.md](signature-checks.md) | everyone checks, against sharing the work |
| [shared-checks.md](shared-checks.md) | checking each signature f + 3 times after all |
| [fill-grace-lead.md](fill-grace-lead.md) | the three settings, and where the cores went |
| [hostile-clients.md](hostile-clients.md) | what a client can make a server hold |
| [read-budget.md](read-budget.md) | one memory budget for readers and connections, and the allocator |
| [outcomes.md](outcomes.md) | one request for all outcomes, binary replies, and refusing at the door |
| [wasted-work.md](wasted-work.md) | what floods and forgeries cost honest clients, and how they are rationed |
| [overload.md](overload.md) | shedding what the mesh cannot take |
| [gate.md](gate.md) | admission by Little's law, and telling a queue from a long link. Superseded by the next |
| [waiting-room.md](waiting-room.md) | one window and a waiting room, in place of the gate, the door and jams |
| [voting-first.md](voting-first.md) | voting before the API, when the processor is full |
| [client-retries.md](client-retries.md) | clients that retry from a budget, and believe only f + 1 |
| [simulation.md](simulation.md) | the simulator, planted bugs and a million seeds |
| [parallel-tests.md](parallel-tests.md) | running the tests side by side |
| [simulated-costs.md](simulated-costs.md) | charging for work and bytes in the simulator, and searching for the worst attack |
| [separate-machines.md](separate-machines.md) | real networks and real power loss |
| [transport.md](transport.md) | QUIC against striped TCP, on paths that lose packets |
| [introductions.md](introductions.md) | finding a validator that missed a handover, and what strangers can cost the peer port |
| [load-generator.md](load-generator.md) | a load that does not get in its own way |
| [reduction.md](reduction.md) | sorting during the epoch, and what is left of the lag |
| [cost.md](cost.md) | slow disks, fair turns, and where the CPU goes |
| [first-use.md](first-use.md) | noticing a stolen key, compressing replies, and a project's history |
| [committee.md](committee.md) | changing the committee: one validator for each era |
| [amendments.md](amendments.md) | how an amendment reaches a batch, how the registry is kept, and what one key can add |
| [bundles.md](bundles.md) | one signature over several claims |
| [sifting.md](sifting.md) | finding forgeries without spoiling good batches |
| [parcel-encoding.md](parcel-encoding.md) | encoding a parcel once for all peers |
| [link-threads.md](link-threads.md) | spare threads for the links, only during a surge |
| [quic-window.md](quic-window.md) | QUIC's window, for waves and after loss |
| [waves.md](waves.md) | waves and fleets in the benchmark |
| [merging.md](merging.md) | joining many callers' requests |
| [spreading.md](spreading.md) | clients that spread, and share what they learn |
| [python-binding.md](python-binding.md) | Python on the Rust client |
| [typescript.md](typescript.md) | a client with few rules, for browsers |
| [relay.md](relay.md) | posting batches to a chain |
| [tls.md](tls.md) | TLS in the servers, and a wave of new connections |
| [package.md](package.md) | one command for a release |
| [beat.md](beat.md) | fewer parcels in a quiet lane |
| [work-per-submission.md](work-per-submission.md) | what every validator does for every submission |
| [request-cost.md](request-cost.md) | what a request costs at both ends of HTTP |
| [tails.md](tails.md) | flat tails against earned ones, which we kept |
| [fleet.md](fleet.md) | voting with thousands of keys, and resuming after a crash |
| [scores.md](scores.md) | a key's score that no server can change |
| [scheduled-upgrades.md](scheduled-upgrades.md) | switching programs at an agreed epoch, and going back |
| [field.md](field.md) | the trial on separate machines |
| [figures-with-the-gate.md](figures-with-the-gate.md) | all figures from before bundles and the waiting room |
| [bugs.md](bugs.md) | the earlier bugs, and what found each. Later ones have a page each, and are listed below |

## Open bugs

Each has a test that is expected to fail. [The README](../README.md#known-issues) has those that a user is likely to meet.

| bug | found by |
|---|---|
| [Two validators that each have a wrong address for the other never connect](bug-both-addresses-wrong.md) | a review |
| [Liars slow receipts by faking crowds for their clients](bug-faked-crowds.md) | the simulator |
| [A late wave loses votes if its validators are too slow to read it before the cutoff](bug-late-wave-loses-votes.md) | a tester on real processes |
| [After an outage of weeks, the present epoch is not final within two epoch lengths](bug-long-outage-resumes-slowly.md) | a tester on real processes |
| [A flood from many addresses can keep out large requests that come on new connections](bug-many-addresses-keep-out-large-requests.md) | a review |
| [Clients that ask nine validators cause too many copies when the validators are short of processor time](bug-named-crowd-on-slow-validators.md) | a tester on real processes |
| [A flood from many addresses can delay a newcomer's introduction](bug-newcomers-wait-behind-strangers.md) | a review |
| [One stranger can keep rescued validators `voting`](bug-one-stranger-holds-validators-at-voting.md) | a tester on real processes |
| [Receipts can resume a little late after a rescue](bug-receipts-late-after-a-rescue.md) | the simulator |
| [Receipts can resume a moment too late after many faults at once](bug-receipts-resume-just-too-late.md) | the simulator, in one seed of 200,000 |
| [One liar slows every batch by replaying submissions at the cutoff](bug-replays-at-the-cutoff.md) | the simulator |
| [A process that is starting afresh after a rescue can die of a broken pipe](bug-restart-dies-of-a-broken-pipe.md) | a review |
| [A SIGTERM can be lost in the instant that a process starts afresh after a rescue](bug-sigterm-lost-at-the-last-instant.md) | a tester on real processes |
| [When every link is slow, each submission is sent round several times](bug-slow-links-multiply-copies.md) | the simulator |
| [A client that asks nine validators without naming them has its first submissions sent round many times](bug-unnamed-crowd-multiplies-copies.md) | the simulator |

Four scenes of [the outside checker](../tests/outside/README.md) fail: behind a short lead or a thin link, requests queue past their wait.

These have no test yet:

- [The waiting room](waiting-room.md#open) recovers slowly from an overload of the processors, and faults alone can make it refuse votes.
- With queues of seconds, a vote at a frozen or lying validator [can miss its cutoff](spreading.md).
- At ten times the size, liars [can push the lag to 3.8 s](tails.md#what-is-left).
- A scheduled upgrade can lose a few votes, or wait for the other operators: see [what is left](scheduled-upgrades.md#what-is-left).
- No client uses `HTTPS_PROXY`.
- A name that was registered after the genesis cannot be looked up while the validators and the anchor log are all down.
- An emptied anchor log takes no amendment whose signatures nobody has kept.
- Only `rescue submit` checks that a quorum has copied each signer's parcels, and a slow liar can hold up `rescue sign` for about half a minute.

## Limits

Each page proves that no fix can keep the five promises, so [faults.md](../docs/faults.md#what-is-not-promised) states these as limits. Their tests are kept, and are expected to fail.

| limit | found by |
|---|---|
| [Submissions that only an absent operator's disk holds are never listed if it returns after their window](bug-absent-disk-returns-too-late.md) | the outside check |
| [A committee that a rescue has replaced gives void receipts until it hears the anchor log or the rescued mesh](bug-replaced-committee-gives-void-receipts.md) | the outside check |
| [A retired committee's keys can answer the roll call of an anchor log that has no copy of their handover](bug-retired-keys-answer-the-roll-call.md) | a review |
| [Snapshots of whole machines revive an era that is over, where they cannot reach the anchor log](bug-snapshots-revive-an-era.md) | the outside check |

## Fixed bugs

| bug | found by |
|---|---|
| [A validator that came back soon after a rescue dropped the submissions that only its disk held](bug-absent-disk-breaks-receipts.md) | the outside check |
| [A disk that was away for two rescues dropped its submissions, although it came back within their window](bug-absent-disk-misses-two-rescues.md) | a review |
| [A repeated `add` took a submitter's assignments away](bug-add-drops-assignments.md) | a tester on real processes |
| [A later `add` undid a revocation in the same file, and the command reported success](bug-add-undoes-a-revocation.md) | a tester on real processes |
| [A client that was cut off called its own applied amendment stale, and `registry apply` applied it again](bug-amend-calls-its-own-amendment-stale.md) | a tester on real processes |
| [`registry apply` failed in a short outage, and its amendment took effect all the same](bug-amend-gives-up-in-an-outage.md) | a tester on real processes |
| [`amend show` did not list an address that an amendment dropped](bug-amend-show-hides-a-dropped-address.md) | a tester on real processes |
| [`amend sign` advised `tidemark init` where that was forbidden, or would be refused](bug-amend-sign-advises-init.md) | a review |
| [`amend sign` emptied the amendment's file if it was killed as it wrote](bug-amend-sign-empties-the-file.md) | a tester on real processes |
| [`amend sign` failed if its validator had just stalled](bug-amend-sign-fails-at-a-hiccup.md) | a run of the tests |
| [`amend submit` failed when it was run again](bug-amend-submit-cannot-be-run-again.md) | a review |
| [A backup that was copied over a data folder made a validator serve replaced batches for good](bug-backup-copied-over-the-folder.md) | a tester on real processes |
| [Validators on old backups fetched the batches they lacked, voted again, and broke a receipt](bug-backups-catch-up-and-vote-again.md) | a tester on real processes |
| [A barred validator said that it was ready, and refused everything for a day](bug-barred-but-ready.md) | a tester on real processes |
| [New disks that fetched a batch twice after a rescue listed its submissions again](bug-batch-fetched-twice-is-listed-again.md) | the simulator, in one seed of 200,000 |
| [`tidemark batch --project` showed a result for a project that does not exist](bug-batch-invents-a-project.md) | a tester on real processes |
| [A benched validator stopped following the chain](bug-benched-falls-behind.md) | a tester on real processes |
| [One liar could crash the Python client with a reply that broke half way](bug-broken-reply-crashes-python.md) | a tester on real processes |
| [Behind a cache, an anchored batch was "not final yet"](bug-caches-keep-refusals.md) | a tester on real processes |
| [A rescue that was called off could be given to an anchor log that was being refilled](bug-called-off-rescue.md) | a review |
| [The ceremony's hints sent an operator to the founding folder](bug-ceremony-hint-names-wrong-folder.md) | a review |
| [A client believed the URLs of validators that had just left](bug-clients-believe-leavers-for-twenty-seconds.md) | a review |
| [After all clocks had been ahead together, validators said that they were ready and gave no receipts](bug-clocks-ahead-together.md) | a tester on real processes |
| [After one overloaded epoch the mesh stayed collapsed](bug-collapse-outlasts-overload.md) | the simulator |
| [With one validator's URL, four commands went by that validator's word](bug-commands-trust-a-named-log.md) | a review |
| [In a container, a validator that was still starting ignored SIGTERM](bug-container-misses-sigterm.md) | a review |
| [A core dump held the key](bug-core-dump-holds-the-key.md) | a review |
| [Validators that were not yet upgraded refused every request that named its crowd](bug-crowd-refused-by-older-validators.md) | a tester on real processes |
| [One damaged batch hid the good ones before it from a stream](bug-damage-hides-a-streams-batches.md) | a tester on real processes |
| [Damage to a disk brought back two things that a rescue had voided](bug-damage-revives-what-a-rescue-voided.md) | a review |
| [One damaged batch near the end of the archive took the sound ones after it](bug-damage-takes-sound-batches.md) | a tester on real processes |
| [A stranger who kept asking for a damaged batch filled the anchor log's standard error](bug-damaged-batch-fills-the-log.md) | a review |
| [A damaged batch in the anchor log was never mended](bug-damaged-batch-in-the-log.md) | the outside check |
| [Signing a rescue again did not mend a deposit that the anchor log's disk had damaged](bug-damaged-deposit-stays-damaged.md) | a tester on real processes |
| [A rescue is refused if the anchor log's last batch is damaged and no server has the next one](bug-damaged-last-batch-blocks-a-rescue.md) | a tester on real processes, and a review |
| [While the anchor log's last batch was damaged, `rescue sign` copied nothing from an observer](bug-damaged-last-batch-stops-the-copying.md) | a tester on real processes |
| [Proof that the write-ahead log was damaged was thrown away](bug-damaged-wal-taken-for-torn.md) | a review |
| [After one validator's pause and another's restart, the mesh stayed stopped for an eighth of the pause](bug-dead-connection-after-a-pause.md) | the outside check |
| [Anchoring stopped if the first address of the log's name was dead](bug-dead-first-address.md) | a tester on real processes |
| [A second `devnet` deleted the files that the user had put in its folder](bug-devnet-deletes-users-files.md) | a review |
| [Validators that were one batch behind at a rescue listed old submissions again](bug-disks-one-batch-behind-list-again.md) | the simulator, and a tester on real processes |
| [Entries were lost when each disk was replaced as soon as the one before it said `voting`](bug-disks-replaced-in-turn.md) | a review |
| [A mesh did not heal while DNS was down](bug-dns-outage.md) | a review |
| [A rescue broke a receipt that a signer had kept, if the anchor log lost its disk before the mesh started](bug-emptied-log-loses-signers-parcels.md) | a tester on real processes |
| [An observer that had fetched nothing called its history complete](bug-empty-history-called-complete.md) | a review |
| [An anchor log on an empty folder took batches that a rescue had replaced](bug-empty-log-takes-replaced-batches.md) | the outside check |
| [A validator without a quorum denied final batches on the word of a peer that had lost its disk](bug-empty-peer-shows-a-pause.md) | a tester on real processes |
| [Entries that only an observer or a long-retired validator had never came back](bug-entries-only-at-an-observer.md) | the outside check |
| [Honest snapshotters cancelled their own votes](bug-epoch-from-the-clock-makes-conflicts.md) | a review, on real processes |
| [One failed announcement sent an observer back to its largest offers](bug-failed-announcement-resets-offers.md) | a review |
| [A failed write in the key folder was only a warning](bug-failed-records-were-only-warnings.md) | a tester on real processes |
| [Clients that always asked nine validators had each submission delivered over 100 times](bug-fanout-multiplies-copies.md) | a tester on real processes |
| [A liar could have a validator keep an amendment without its signature](bug-fetched-amendment-is-unsigned.md) | a review |
| [A validator that had been away refused good submissions for good, by its old registry](bug-final-refusal-by-old-registry.md) | the outside check |
| [The first submissions of a client that asked nine validators were sent round many times](bug-first-fanout-multiplies-copies.md) | the simulator |
| [A client that started from an observer's URL never read from it](bug-first-observer-is-never-asked.md) | a tester on real processes |
| [The validator that `verify` started from could have a batch called anchored](bug-first-url-calls-a-batch-anchored.md) | a tester on real processes |
| [An observer that started from a liar's URL was ready, and denied anchored batches](bug-first-url-holds-an-observer-back.md) | a tester on real processes |
| [A client that started from a newcomer's URL could not find the committee without the log](bug-first-url-is-not-asked-for-handovers.md) | a tester on real processes |
| [The validator that a client started from could call its key revoked](bug-first-url-refuses-for-good.md) | a review |
| [The validator that a client started from could give a name to another project, or deny it](bug-first-url-renames-projects.md) | a review |
| [The validator that a client started from could refuse a vote by an amendment that was not yet in force](bug-first-url-revokes-early.md) | a tester on real processes |
| [The validator that a client started from could call a settled submission pending](bug-first-url-says-pending.md) | a review |
| [A fleet that fired through one validator was refused although the mesh could carry it](bug-fleet-is-refused-at-one-validator.md) | a tester on real processes |
| [One flipped bit in the archive made a read take gigabytes](bug-flipped-length-reads-gigabytes.md) | a review |
| [Strangers who kept an observer out for half an hour made a validator give up the entries that it had](bug-flood-outlasts-the-wait-for-entries.md) | a review |
| [A test of floods on the peer port depended on the machine's speed](bug-flood-tests-depend-on-the-machine.md) | a review |
| [Liars that filled their lanes and then flooded the links made resuming take 30 s](bug-flooded-links-slow-resuming.md) | the simulator |
| [`batch --follow` skipped batches if it was started during an outage](bug-follow-begun-in-an-outage-skips-batches.md) | a tester on real processes |
| [`batch --follow` ended if every server was down for a moment](bug-follow-ends-in-an-outage.md) | a tester on real processes |
| [`batch --follow` skipped batches if the anchor log was down too](bug-follow-skips-if-the-log-is-down-too.md) | a tester on real processes |
| [One liar could keep `batch --follow` from showing anything while the anchor log was down](bug-follow-stuck-on-a-liars-old-batch.md) | a tester on real processes |
| [A liar's fork broke a receipt after a rescue](bug-fork-breaks-receipt-in-rescue.md) | the simulator |
| [Forks that liars had left on honest disks could crowd a receipt's branch out of a rescue](bug-forks-crowd-out-a-receipt.md) | a review |
| [Liars' forks could fill a validator's memory and its write-ahead log](bug-forks-fill-memory.md) | a review |
| [Liars' forks in a partition made resuming take over two minutes](bug-forks-in-a-partition.md) | a review |
| [Liars that filled their lanes while a validator was away made resuming take minutes](bug-full-lanes-slow-resuming.md) | a review |
| [A validator hung if nobody read its standard error, and said that it was ready](bug-full-standard-error.md) | a tester on real processes |
| [The gate took a wave before the cutoff for an overload, and refused votes that the mesh could carry](bug-gate-refuses-a-late-wave.md) | a tester on real processes |
| [Python took a proxy's error for a validator's final refusal](bug-gateway-error-is-a-refusal.md) | a tester on real processes |
| [After a restart of the anchor log, a rescue replaced batches that signers or their observer still held](bug-give-up-before-the-log-can-take-copies.md) | a tester on real processes |
| [A good receipt was called forged, or a proof of lying, on the word of one server](bug-good-receipt-called-forged.md) | a review |
| [`amend submit` handed over to validators that had lost their disks](bug-handover-to-lost-disks.md) | a tester on real processes |
| [`amend submit` handed over to validators that had gone down since they signed](bug-handover-to-signers-that-are-down.md) | a review |
| [After a rescue, hollow batches came back at one a second if there were empty ones among them](bug-hollow-backfill-crawls.md) | a tester on real processes |
| [The test of hostile clients shared the machine that it measures](bug-hostile-test-measures-its-neighbours.md) | a run of the tests |
| [One large but legal limit aborted every validator for good](bug-huge-lane-parcels.md) | a tester on real processes |
| [An anchor log that hung made votes late](bug-hung-log-makes-votes-late.md) | a tester on real processes |
| [An anchor log whose disk hung said that it was ready](bug-hung-log-says-ready.md) | a tester on real processes |
| [Validators that hung held up every command for 8 to 16 s](bug-hung-validators-delay-commands.md) | a review |
| [`init` passed off lost disks as new ones, so their validators could sign twice](bug-init-after-lost-disks.md) | a review |
| [The amendment of an interrupted `registry apply` could undo what the next run reported](bug-interrupted-amendment-undoes-a-revocation.md) | a tester on real processes |
| [A flood from many addresses could keep a validator's introductions out for half a minute](bug-introductions-wait-behind-strangers.md) | a run of the tests |
| [A backup of a running validator's key folder failed now and then](bug-key-folder-backup-fails.md) | a tester on real processes |
| [`keygen` could not be run again after it was killed](bug-keygen-cannot-be-run-again.md) | a tester on real processes |
| [A kill could leave an empty genesis or card, and the step could not be repeated](bug-kill-leaves-empty-genesis.md) | a review |
| [The write-ahead log gained records under an unchanged label](bug-label-did-not-rise.md) | a review |
| [A log that lagged and f validators could call a final batch not final](bug-lagging-log-counts-as-a-witness.md) | a tester on real processes |
| [An anchor log that was cut off vouched for validators that had left](bug-lagging-log-hides-a-handover.md) | a review |
| [An old batch passed for the latest on the word of an anchor log that lagged](bug-lagging-log-names-the-latest-batch.md) | a review |
| [A batch that took over 8 s to upload was never anchored, and nor was any after it](bug-large-batch-on-a-slow-link-to-the-log.md) | a review |
| [A batch of over 1,000 KiB that only an unnamed observer had did not come back](bug-large-batch-only-at-an-observer.md) | a review |
| [Strangers who sent many large bodies took the anchor log past its stated memory](bug-large-bodies-exceed-the-logs-memory.md) | a tester on real processes |
| [Neither client could read the results of the largest batch](bug-largest-batch-cannot-be-read.md) | a review |
| [A batch with over 745,000 results could never be anchored](bug-largest-batch-not-anchored.md) | a review |
| [A validator that had just restarted or woken refused a batch that it had served](bug-last-batch-refused-on-coming-back.md) | the project's independent checker |
| [A rescue lost the entries of an anchored batch that the intact disks had only signed](bug-last-entries-lost-in-a-rescue.md) | a tester on real processes |
| [A rescue broke a receipt that its last signer had kept, if the anchor log lost its disk before the mesh started](bug-last-signers-parcels.md) | a review |
| [A rescue broke the receipts that an intact disk held, if that disk started late](bug-late-disk-breaks-receipts.md) | the outside check |
| [Validators that had joined since a listener's start waited behind strangers](bug-later-validators-wait-behind-strangers.md) | a review |
| [Whoever has the URLs of validators that have just left is believed for 20 s](bug-leavers-are-believed-for-twenty-seconds.md) | a review |
| [Once every founder had left, their URLs could refuse a new client's vote while the anchor log was down](bug-leavers-refuse-while-the-log-is-down.md) | a review |
| [Whoever had the URLs of validators that had just left could give a name to another project](bug-leavers-rename-a-project.md) | a review |
| [Whoever had the URLs of validators that had left could hide the new committee from a client](bug-leavers-urls-hide-a-handover.md) | a tester on real processes |
| [Whoever had the URLs of validators that had left could refuse a new client's vote for good](bug-leavers-urls-refuse-for-good.md) | a tester on real processes |
| [One liar could make the Rust client, an observer or a validator take 500 to 800 MB](bug-liar-bloats-rust-client.md) | a review |
| [A liar could choose the error of a read that no server could answer](bug-liar-chooses-a-reads-error.md) | a review |
| [One liar could crash the Python client](bug-liar-crashes-python.md) | a review |
| [One liar can make a validator that is cut off together with the anchor log deny final batches](bug-liar-feigns-a-pause.md) | a review |
| [One liar could freeze the Python client for 50 s, or make it take gigabytes](bug-liar-freezes-python.md) | a review |
| [One liar could pass off the batch before the latest as the latest](bug-liar-hides-the-latest-batch.md) | a review |
| [One liar could hold up `rescue sign` for over a minute, or make it take hundreds of megabytes](bug-liar-holds-up-a-rescue.md) | a review |
| [After a cut, a liar could hold the backfill to one batch at a time](bug-liar-paces-backfill-after-a-cut.md) | a review |
| [One liar could stop the backfill, or choose where the archive's volumes begin](bug-liar-stops-backfill.md) | a review |
| [A liar could refuse a submission for good, or choose the reason](bug-liars-choose-the-refusal.md) | a review |
| [A liar's error text reached terminals and logs as it was](bug-liars-words-reach-the-terminal.md) | a review |
| [One flipped bit near the end of the anchor log cost it up to 16 batches, which it then denied](bug-log-cuts-its-end.md) | a review |
| [One bad block can take the anchor log back further than validators keep batches for it](bug-log-cuts-past-its-tail.md) | a tester on real processes |
| [An emptied anchor log could say that it was ready, and deny the last batch that it had anchored](bug-log-denies-a-batch-that-one-had-final.md) | a review |
| [An anchor log that knew its batches to be replaced served them again after each restart](bug-log-forgets-that-it-holds-replaced-batches.md) | a tester on real processes |
| [An anchor log that was put back from a snapshot, out of the validators' reach, denied later batches](bug-log-from-a-snapshot.md) | a review |
| [The anchor log went on after it had failed to write a signer's parcels](bug-log-goes-on-after-failing-to-keep-parcels.md) | a review |
| [A validator that was cut off together with the anchor log denied final batches](bug-log-on-the-minoritys-side.md) | a tester on real processes |
| [An emptied anchor log was ready on the word of newcomers who had signed nothing, and denied anchored batches](bug-log-ready-on-newcomers-word.md) | a tester on real processes |
| [The anchor log took a backup from before the upgrade for its own folder, even after `touch LABEL`](bug-log-trusts-an-unstamped-copy.md) | a tester on real processes |
| [A liar's endless lane on the anchor log made a rescue lose honest lanes' receipts](bug-long-lane-spoils-a-rescue.md) | a tester on real processes |
| [Many holes that nobody could fill kept a validator from fetching older batches](bug-lost-holes-starve-older-ones.md) | a review |
| [A founder that had lost its coin share was not told what to do](bug-lost-share-is-not-explained.md) | a review |
| [A header that was made up with a retired committee's keys crashed `registry apply`](bug-made-up-header-crashes-the-client.md) | a review |
| [A stranger with many addresses could evict honest clients](bug-many-addresses-evict-clients.md) | a review |
| [A stranger with many addresses could keep a validator from introducing itself](bug-many-addresses-evict-validators.md) | a review |
| [A few submissions from each of many keys made honest votes late](bug-many-keys-make-votes-late.md) | the simulator |
| [A server that had a batch's entries back could list them as wanted](bug-mended-hollow-batch-hides-its-entries.md) | a tester on real processes |
| [Batches that survived only in the middle of a hole were never fetched, or had their entries given up](bug-middle-of-a-hole.md) | a review |
| [A misspelt log level turned all logging off](bug-misspelt-log-level.md) | a tester on real processes |
| [Anchoring stopped for as long as a moved log's old address kept its connections](bug-moved-anchor-log.md) | a tester on real processes |
| [A founder that moved by an amendment was never found again](bug-moved-founder-not-found.md) | a tester on real processes |
| [A former validator's name could pass to another key](bug-name-passes-to-another-key.md) | a tester on real processes |
| [A liar whose URL is all that a reader knows can show it a rescue that was called off](bug-named-log-tells-of-a-called-off-rescue.md) | a review |
| [A name could not be looked up in the first epochs of an outage](bug-names-fail-in-a-short-outage.md) | a tester on real processes |
| [A backlog never got through a slow link to the anchor log](bug-narrow-link-to-log.md) | a tester on real processes |
| [Settings that worked were refused once the disk was new](bug-new-disk-refuses-settings.md) | a tester on real processes |
| [In a rescue, a newcomer that had lost its disk was told that it had nothing to sign](bug-newcomer-is-told-not-to-sign.md) | a tester on real processes |
| [A rescue during a change of committee counted a copy that could never be listed](bug-newcomers-copy-counts-in-a-rescue.md) | a tester on real processes |
| [Newcomers that had missed the old committee's last batches said that they were ready, and denied them](bug-newcomers-deny-old-batches.md) | a tester on real processes |
| [The mesh stopped for good if the newcomers were down while the old committee finished](bug-newcomers-down-at-handover.md) | a review |
| [Before their era began, newcomers that were cut off denied anchored batches](bug-newcomers-vouch-for-each-other.md) | a tester on real processes |
| [An observer that missed a handover believed whoever had the leavers' URLs](bug-observer-believes-leavers.md) | a review |
| [A client that started from an observer's URL did not ask it for batches](bug-observer-is-not-asked-for-batches.md) | a tester on real processes |
| [A later fork took the place of an observer's proof, and could accuse an honest validator](bug-observer-loses-evidence.md) | a tester on real processes, and a review |
| [An observer that began with a URL could not start while that server was down, and so ended at every rescue](bug-observer-needs-its-first-server.md) | a tester on real processes |
| [A short restart of an observer made the validators give up the entries that only it had](bug-observer-restart-loses-entries.md) | a tester on real processes |
| [Validators never took back entries that they gave up while the observer that had them was away](bug-observer-returns-too-late.md) | a tester on real processes |
| [A stranger's two offers grew the anchor log by 700 MB](bug-offers-unfold.md) | a review |
| [Answers that waited out a pause could show a batch that a rescue had replaced](bug-old-answers-outlast-a-pause.md) | a review |
| [A validator could go on lacking an old batch that a peer had](bug-old-batch-is-not-fetched-after-a-storm.md) | the simulator, in one seed of 200,000 |
| [An emptied anchor log with handovers from before a rescue anchors replaced batches](bug-old-handovers-let-in-replaced-batches.md) | a tester on real processes |
| [A validator without a quorum took a slow peer's old heartbeats for proof that the mesh had paused](bug-old-heartbeats-show-a-pause.md) | a tester on real processes |
| [One in sixteen old key files passed for a public key](bug-old-key-file-passes-for-a-public-key.md) | a review |
| [A key folder from an old backup revived an era that was over](bug-old-key-folder-revives-an-era.md) | a review |
| [A validator that was cut off across one cutoff denied that batch as it rejoined](bug-one-batch-behind.md) | a tester on real processes |
| [A rescue broke a receipt that a signer kept, if that signer stayed away, the anchor log failed, and too few had a copy](bug-one-copy-is-not-enough-in-a-rescue.md) | a review |
| [One hollow batch at an honest peer let a liar have the entries of others given up](bug-one-hollow-batch-excuses-others.md) | a review |
| [One liar could choose where `batch --follow` began](bug-one-liar-chooses-where-following-begins.md) | a review |
| [One server could pass off an old registry, or an old batch, as the latest](bug-one-server-rolls-registry-back.md) | a review |
| [`registry apply` reported success for orders that it had not read](bug-orders-behind-a-comment.md) | a review, on real processes |
| [`registry apply` could not be run again](bug-orders-cannot-be-run-again.md) | a review |
| [After a rescue, a validator's own orphans made its first client wait a whole beat](bug-orphans-take-the-first-beat.md) | a review |
| [The Rust client stopped waiting for a fate when every validator was `recovering` for a moment](bug-outcomes-gives-up-at-once.md) | a test on a busy machine |
| [`/v1/outcomes` passed off a batch that it could not read as not final](bug-outcomes-stop-short-in-silence.md) | a review |
| [An overload came back a few seconds after the flood had gone](bug-overload-comes-back.md) | the project's independent checker |
| [After a change of committee, an observer's status page accused an honest validator of forking](bug-page-accuses-an-honest-validator.md) | a tester on real processes |
| [With a very large `lane_parcels`, the anchor log decoded lists of parcels of any length](bug-parcel-list-check-ignores-the-cap.md) | a tester on real processes |
| [Strangers' lists of parcels took the anchor log to 480 MB](bug-parcels-bloat-the-log.md) | a tester on real processes |
| [A password in a URL was shown everywhere, and sent nowhere](bug-password-in-a-url.md) | a review, with the anchor log behind a proxy that wanted a password |
| [Validators that had been paused gave up entries that an observer was offering](bug-pause-counts-as-the-wait-for-entries.md) | a tester on real processes |
| [After a power cut, a server with nobody in reach withholds anchored batches](bug-power-cut-loses-the-anchored-mark.md) | a tester on real processes |
| [A key could be registered although its secret had been published by mistake](bug-published-secret-is-registered.md) | a review |
| [A key that was assigned 2,000 projects could put only 64 claims in a lane](bug-publisher-is-over-quota.md) | a trace with keys like a price publisher's |
| [A lagging log and one liar turned Python's final refusals into `Unavailable`](bug-python-counts-the-lagging-log.md) | a tester on real processes |
| [Python let the liars of a larger next committee refuse a vote for good](bug-python-counts-the-wrong-committee.md) | a tester on real processes |
| [Python took the word of validators that had left, if it was given their URLs without names](bug-python-counts-unnamed-leavers.md) | a tester on real processes |
| [An odd list of URLs crashed the Python client](bug-python-crashes-on-odd-urls.md) | a tester on real processes |
| [Python doubted the present committee, if it was given their URLs without names](bug-python-doubts-the-present-committee.md) | a review, and a tester on real processes |
| [Python's `follow` waited for ever on validators that had left](bug-python-follows-leavers.md) | a tester on real processes |
| [After a rescue, a running Python client sent one project's votes to another](bug-python-keeps-a-replaced-name.md) | a tester on real processes |
| [The Python package had a name that is a stranger's on PyPI](bug-python-name-is-a-strangers.md) | a review |
| [After `connect`, Python called project "7" unknown](bug-python-number-as-text.md) | a tester on real processes |
| [One paused validator made Python's `outcomes` fail](bug-python-reads-wait-for-a-paused-validator.md) | a tester on real processes |
| [Python's `result` failed while the validators were down, although the anchor log had it](bug-python-result-ignores-the-log.md) | a tester on real processes |
| [Python took a signed header that left no epoch open](bug-python-takes-a-header-with-no-open-epoch.md) | a review |
| [In Python one unknown name lost every vote of a `submit_many`](bug-python-unknown-name-loses-votes.md) | a tester on real processes |
| [Python called a submission's batch not final, if f + 1 validators lacked its entries](bug-python-waits-at-hollow-validators.md) | a review |
| [Python's `result` waited 15 s for silent validators before it asked the anchor log](bug-python-waits-before-asking-the-log.md) | a tester on real processes |
| [A quorum that went back to its backups signed second batches for anchored epochs](bug-quorum-from-backups.md) | the outside check |
| [One failed read at a start deleted sound final batches](bug-read-error-cuts-archive.md) | a tester on real processes |
| [Readers took the open files that the disk needs](bug-readers-take-the-open-files.md) | a review |
| [The README did not say that one registrar's key can decide every result](bug-readme-hides-whom-to-trust.md) | a review |
| [A validator with a quorum denied an anchored batch that it had signed itself](bug-ready-signer-denies-a-batch.md) | a tester on real processes |
| [A validator that had once replaced its disk said `recovering` after every restart, while any peer was down](bug-recovering-again-after-a-restart.md) | a tester on real processes |
| [A refilled anchor log said for a few seconds that it had no amendment which its batches named](bug-refilled-log-denies-an-amendment.md) | a tester on real processes |
| [Clients gave up a vote that was refused in a wave, although the mesh was idle seconds later](bug-refused-wave-is-given-up.md) | the simulator |
| [The registry's commands failed at once if no server called its last batch the latest](bug-registry-unreadable-in-an-outage.md) | a review |
| [A committee that a rescue had replaced went on giving receipts, although it could reach the rescued mesh](bug-replaced-committee-ignores-the-old-one.md) | the outside check |
| [A validator that held a replaced handover could learn of the rescue only from the anchor log](bug-replaced-handover-needs-the-log.md) | a review |
| [A process whose program file had been replaced exited when it learned of a rescue](bug-replaced-program-cannot-start-afresh.md) | a tester on real processes |
| [After a rescue, a liar could answer a resent submission with a void receipt](bug-replayed-receipt-after-a-rescue.md) | a tester on real processes |
| [A rerun of `registry apply` made an amendment that nobody had ordered](bug-rerun-sends-an-empty-amendment.md) | the outside check |
| [A rescue that must give up a change of committee can be refused for ever](bug-rescue-cannot-give-up-a-handover.md) | a tester on real processes |
| [A rescue's signers began its era a second time when their data was put back to just after they signed](bug-rescue-era-begun-twice.md) | the outside check |
| [A rescued mesh was stuck for want of an amendment](bug-rescue-lacks-amendment.md) | a review |
| [A rescue replaced final batches in silence, though a copy was left](bug-rescue-replaces-final-batches.md) | a review |
| [Operators could sign a rescue again after it had happened, if the log was put back to before it](bug-rescue-signed-twice-on-old-log.md) | a review |
| [A submission that was sent again after a rescue was listed twice](bug-resent-after-a-rescue.md) | the outside check |
| [A restart made a validator forget that it had signed a batch, which it then denied](bug-restart-forgets-a-signature.md) | a tester on real processes |
| [A restart made a validator with a damaged archive say that it was ready](bug-restart-forgets-damage.md) | a review |
| [Just after a rescue, each restart waited an epoch for an anchor log that was down](bug-restart-waits-for-the-logs-parcels.md) | a tester on real processes |
| [Each restart in an open epoch let liars fill memory and disk with more forks](bug-restarts-add-forks.md) | a review |
| [Python's `result("latest", …)` hung](bug-result-of-latest-hangs.md) | a review |
| [A new disk could not get a retired committee's batches from one peer while the anchor log was down](bug-retired-history-waits-for-log.md) | a tester on real processes |
| [A retired committee's keys could fill an emptied anchor log with forged old batches](bug-retired-keys-fill-the-log.md) | a review |
| [A retired committee's keys could plant a batch in an archive](bug-retired-keys-plant-a-batch.md) | a review |
| [A key that one file brought in and revoked could be added later](bug-revoked-key-can-be-added.md) | a tester on real processes |
| [`registry apply` said that a key was revoked while it was alive](bug-revoked-key-is-alive.md) | a review |
| [Two amendments at once blocked every change of committee for a day](bug-rival-amendments.md) | a tester on real processes |
| [A liar could break its own receipt in a rescue, if the one disk that kept it signed but did not start](bug-rival-parcel-at-the-log.md) | a review |
| [A roll call heard of only the first of a run of signed gaps](bug-roll-call-hears-of-one-gap.md) | a review |
| [The anchor log's roll call could wait for ever during a rescue](bug-roll-call-never-ends.md) | a tester on real processes |
| [The Rust follower waited for ever on validators that had left](bug-rust-follower-waits-on-leavers.md) | a tester on real processes |
| [After a rescue, a Rust submitter kept a number that was no longer its own](bug-rust-keeps-a-replaced-number.md) | a review |
| [The registrar's copy of a large amendment could not be handed to a validator](bug-saved-amendment-is-too-large.md) | a tester on real processes |
| [A key backup that was copied over the key folder could stop a rescued mesh for good](bug-second-final-record.md) | a tester on real processes |
| [A secret that was given in the wrong place was printed](bug-secret-is-printed.md) | a review |
| [A secret key was taken for a public one, and published](bug-secret-taken-for-public-key.md) | a review |
| [A setting at the end of the file was ignored](bug-setting-below-peers.md) | a tester on real processes |
| [A settled submission was called pending, and a final batch not final](bug-settled-submission-called-pending.md) | a review |
| [Short answers ended the search for a signed copy of an amendment](bug-short-answers-end-the-search-for-signatures.md) | a review |
| [`rescue sign` told the operator of a good disk to move it aside, though an observer could fill the log](bug-sign-tells-a-pruned-disk-to-move-aside.md) | a tester on real processes |
| [An operator who had signed a rescue with an older release was told to refill a sound log](bug-signed-before-the-upgrade.md) | a tester on real processes |
| [`rescue sign` succeeded although it could not copy the earlier signers' submissions](bug-signer-copies-nothing.md) | a tester on real processes |
| [A validator without a quorum denied a batch that became final elsewhere just as the mesh split](bug-signer-denies-the-last-batch.md) | a tester on real processes |
| [After signing a rescue twice, a validator no longer recorded its final batches in its key folder](bug-signing-twice-turns-off-final-before.md) | a tester on real processes |
| [A process that started afresh after a rescue could die of SIGPIPE](bug-sigpipe-on-starting-afresh.md) | the independent checker, on a busy machine |
| [A process that was starting afresh after a rescue ignored SIGTERM](bug-sigterm-lost-in-a-restart.md) | a tester on real processes |
| [A validator that woke with nobody in reach showed replaced batches for a moment](bug-sleeper-believes-heartbeats-from-before-its-pause.md) | a tester on real processes |
| [A validator that had just heard of a rescue withheld batches that the rescue had kept](bug-sleeper-withholds-what-a-rescue-kept.md) | the outside check |
| [Sleepers and observers served batches that a rescue had replaced](bug-sleepers-serve-replaced-batches.md) | the outside check |
| [A slow anchor log moved a hash into the next epoch](bug-slow-log-moves-a-hash.md) | a review |
| [Validators gave entries up while the observer that had them was sending them over a narrow link](bug-slow-observer-loses-its-entries.md) | a tester on real processes |
| [A validator with slow links to its peers denied anchored batches](bug-slow-peers-word-is-old.md) | a tester on real processes |
| [A validator with slow links denied final batches, if the anchor log was on its side of them](bug-slow-quorum-and-a-lagging-log.md) | a tester on real processes |
| [The first receipt after a rescue took over two epochs](bug-slow-receipts-after-a-rescue.md) | the simulator |
| [A small flood still kept out honest clients that shared one address](bug-small-flood-keeps-out-a-shared-address.md) | a tester on real processes |
| [A stranger with no key kept out every request of over 8 submissions that came on a new connection](bug-small-flood-keeps-out-large-requests.md) | a review |
| [An anchor log that was put back to before a rescue could take the batches that the rescue replaced](bug-snapshot-of-the-log-misses-a-rescue.md) | a review |
| [An anchor log that was put back to the middle of a handover took forged last batches of the old committee](bug-snapshot-of-the-log-takes-forged-last-batches.md) | a review |
| [A wiped or restored anchor log denied anchored batches, and said that it was ready](bug-stale-anchor-log.md) | the outside check |
| [An observer that was cut off denied anchored batches](bug-stale-observer-denies-batches.md) | a review |
| [A validator that was paused, cut off or restored denied anchored batches, and said that it was ready](bug-stale-validator-denies-batches.md) | the outside check |
| [`tidemark status` counted validators that lack old batches as ready](bug-status-counts-voting-as-ready.md) | a review |
| [A stranger could fill a server's log](bug-stranger-fills-the-log.md) | a review |
| [A stranger could replace the signatures on the anchor log's amendments](bug-stranger-rewrites-amendments.md) | a tester on real processes |
| [A stranger could keep an observer's copy from a validator until the entries were given up](bug-strangers-crowd-out-offers.md) | a review |
| [A stream kept its reader waiting at a server that was behind](bug-stream-beats-while-behind.md) | a review |
| [An anchor log that could never go on drew no warning](bug-stuck-log-is-silent.md) | a tester on real processes |
| [A copy that survived a rescue in a parcel was listed a second time](bug-survivor-listed-twice.md) | a review |
| [A machine that had been suspended answered from before its suspension](bug-suspended-machine.md) | a tester on real processes |
| [A test asked for a submission's fate before its batch had reached the validators](bug-test-asks-before-the-batch-has-spread.md) | a run of the tests |
| [A test of rescues failed now and then, because it assumed who had signed a batch](bug-test-assumes-who-signed.md) | test runs on a busy machine |
| [A test blamed a command for what the anchor log wrote meanwhile](bug-test-blames-a-command-for-the-logs-writes.md) | a run of the tests |
| [A test counted the ready validators too soon](bug-test-counts-ready-validators-too-soon.md) | a run of the tests |
| [A Python test could count a request that had been sent before it began to count](bug-test-hears-a-request-that-was-given-up.md) | a review |
| [A test's liar could withhold the batch before the gaps](bug-test-liar-withholds-the-batch-before-the-gaps.md) | a run of the tests |
| [A test's liar could begin to withhold before the gaps that it was waiting for](bug-test-liar-withholds-too-soon.md) | a run of the tests |
| [The test of a lost SIGTERM could fail by chance](bug-test-of-a-lost-sigterm-fails-by-chance.md) | a run of the tests |
| [The tests on real processes starved each other](bug-tests-starve-each-other.md) | a run of the tests |
| [Five tests could fail by chance](bug-tests-that-failed-by-chance.md) | a review, and runs of the tests themselves |
| [A stranger's megabyte shut out new connections for up to 104 s](bug-tiny-items-empty-the-fund.md) | a review |
| [Python's `to_cid` named another object](bug-to-cid-names-another-object.md) | a review |
| [After a quick rescue, a submission was called too late an epoch early](bug-too-late-too-early.md) | the outside check |
| [A validator that keeps little could not restart after a long outage of the anchor log](bug-too-many-open-files.md) | a review |
| [The test of power cuts could leave its made-up append whole](bug-torn-append-that-was-whole.md) | a run of the tests |
| [Intact disks were taken for old ones if f + 1 validators had once started without them](bug-unmounted-disks-taken-for-old.md) | the outside check |
| [A newcomer whose address was wrong could not be reached, and two such stopped the mesh](bug-unreachable-newcomer.md) | a tester on real processes |
| [Replies that were left unread stalled all of a client's other requests to that server](bug-unread-replies-stall-a-client.md) | a review |
| [An empty anchor log whose clock had yet to be set said that it was ready, and denied anchored batches](bug-unset-clock-makes-an-empty-log-ready.md) | a tester on real processes |
| [If only peers had an unsigned amendment, new disks and a rescued mesh still halted](bug-unsigned-amendment-from-peers.md) | a tester on real processes |
| [If no copy of an amendment had its signature, new disks never caught up](bug-unsigned-amendments-halt-an-upgrade.md) | a tester on real processes |
| [`verify` spoke of a bad proof when no validator could tell, and `--wait` gave up in an outage](bug-verify-blames-the-proof.md) | a tester on real processes |
| [`verify` exited with 1 on a good receipt when no validator answered](bug-verify-fails-when-no-validator-answers.md) | a tester on real processes |
| [`tidemark verify` called a good receipt invalid, or not anchored, when no server could tell it](bug-verify-guesses-in-an-outage.md) | a tester on real processes |
| [`tidemark verify` exited with 0 on a forged result, fate or receipt](bug-verify-passes-forgeries.md) | a review |
| [A vote that was refused in a wave did not come back if a validator was silent, or if all had been asked](bug-vote-does-not-come-back.md) | a review |
| [`--wait` failed on a kept receipt while validators had yet to fetch its batch](bug-wait-gives-up-on-validators-that-lag.md) | a tester on real processes |
| [A validator that woke into an outage held submissions instead of refusing them](bug-wakes-into-an-outage.md) | the outside check |
| [A validator that had lost its disk said that there were no handovers](bug-wiped-validator-denies-handovers.md) | a tester on real processes |
| [Validators that had just woken made an emptied anchor log deny a batch that it had anchored](bug-woken-validators-mislead-the-log.md) | a tester on real processes |
| [Batches were deleted on the word of whatever answered at the anchor log's URL](bug-wrong-anchor-log.md) | a tester on real processes |
