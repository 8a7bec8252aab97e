# Journal

One file for each decision: the problem and how we knew, what was tried with its numbers, why one option
won, and our wrong guesses.

## The protocol

| | |
|---|---|
| [job.md](job.md) | what Tidemark is for, and how it is judged |
| [lanes.md](lanes.md) | lanes against flooding, and clients that send to many |
| [crowds.md](crowds.md) | crowds that are named or announced, and never learned |
| [streams.md](streams.md) | lanes streamed by cursor, in place of timers that send again |
| [receipts.md](receipts.md) | receipts in one round trip |
| [clock.md](clock.md) | closing epochs by a clock that f validators cannot move |
| [common-subset.md](common-subset.md) | "vote on each" against "pick one" |
| [favourite.md](favourite.md) | who proposes the subset, and what liars can do about it |
| [open-epochs.md](open-epochs.md) | a bounded backlog, gaps, and validators that forget |
| [liars-costs.md](liars-costs.md) | one allowance, one verdict and one fetcher, and gluts at the cutoff |
| [timers.md](timers.md) | each crate's timers in one place |
| [libraries.md](libraries.md) | what we did not write |
| [storage.md](storage.md) | our own journal against a key-value store |
| [syncs-in-a-row.md](syncs-in-a-row.md) | how many syncs a batch waits for, and why each is needed |

## Recovery, and changes of committee

| | |
|---|---|
| [eras.md](eras.md) | one floor, one follower, a rescue as a new era, and how an era ends |
| [committee.md](committee.md) | changing the committee: one validator for each era |
| [amendments.md](amendments.md) | how an amendment reaches a batch, how the registry is kept, and what one key can add |
| [registrar-of-several-keys.md](registrar-of-several-keys.md) | a registrar that is any k of m keys, with the old hashes unchanged |
| [ceremony.md](ceremony.md) | a coin key with no dealer, and how its secrets end |
| [ceremony-by-proposal.md](ceremony-by-proposal.md) | a ceremony that runs by itself, without f of its operators |
| [freshness.md](freshness.md) | one rule for when a server may say "not final" |
| [history.md](history.md) | voting before the history is there, keeping less, and observers |
| [keeping.md](keeping.md) | what may be deleted, and when: outlines, attestations and retired shares |
| [backfill-pace.md](backfill-pace.md) | how fast an empty disk fetches the history |
| [rescue.md](rescue.md) | the commands for a rescue, and keeping the handovers |
| [readers-and-rescues.md](readers-and-rescues.md) | when a reader asks the anchor log whether a batch was replaced |
| [spare-handovers.md](spare-handovers.md) | what the anchor log keeps apart from its data |

## Waves and overload

| | |
|---|---|
| [overload.md](overload.md) | shedding what the mesh cannot take |
| [gate.md](gate.md) | admission by Little's law, and telling a queue from a long link. Superseded by the next |
| [waiting-room.md](waiting-room.md) | one window and a waiting room, in place of the gate, the door and jams |
| [review-of-admission.md](review-of-admission.md) | what a hostile review of admission and bundles found |
| [voting-first.md](voting-first.md) | voting before the API, when the processor is full |
| [unread-overload.md](unread-overload.md) | an overload that the API cannot even read |
| [client-retries.md](client-retries.md) | clients that retry from a budget, and believe only f + 1 |
| [spreading.md](spreading.md) | clients that spread, and share what they learn |
| [slowest-of-seventeen.md](slowest-of-seventeen.md) | why eight failures slowed a wave and lost votes |
| [merging.md](merging.md) | joining many callers' requests |
| [rushes.md](rushes.md) | where a rush at the cutoff lost its votes, and how they are counted now |
| [tails.md](tails.md) | flat tails against earned ones, which we kept |
| [stretched-links.md](stretched-links.md) | the rated load on very slow links |
| [wasted-work.md](wasted-work.md) | what floods and forgeries cost honest clients, and how they are rationed |
| [hostile-clients.md](hostile-clients.md) | what a client can make a server hold |
| [read-budget.md](read-budget.md) | one memory budget for readers and connections, and the allocator |

## Processor time and traffic

| | |
|---|---|
| [signature-checks.md](signature-checks.md) | everyone checks, against sharing the work |
| [shared-checks.md](shared-checks.md) | checking each signature f + 3 times after all |
| [checks-under-load.md](checks-under-load.md) | keeping signature checks shared at a crest, and why not everyone checks |
| [bundles.md](bundles.md) | one signature over several claims |
| [sifting.md](sifting.md) | finding forgeries without spoiling good batches |
| [work-per-submission.md](work-per-submission.md) | what every validator does for every submission |
| [request-cost.md](request-cost.md) | what a request costs at both ends of HTTP |
| [page-faults.md](page-faults.md) | keeping freed pages for parcels, but not for floods |
| [outcomes.md](outcomes.md) | one request for all outcomes, binary replies, and refusing at the door |
| [reduction.md](reduction.md) | sorting during the epoch, and what is left of the lag |
| [cost.md](cost.md) | slow disks, fair turns, and where the CPU goes |
| [fill-grace-lead.md](fill-grace-lead.md) | the three settings, and where the cores went |
| [beat.md](beat.md) | fewer parcels in a quiet lane |
| [parcel-encoding.md](parcel-encoding.md) | encoding a parcel once for all peers |
| [transport.md](transport.md) | QUIC against striped TCP, on paths that lose packets |
| [quic-window.md](quic-window.md) | QUIC's window, for waves and after loss |
| [packets.md](packets.md) | larger packets between validators, where the path takes them |
| [link-threads.md](link-threads.md) | spare threads for the links, only during a surge |
| [introductions.md](introductions.md) | finding a validator that missed a handover, and what strangers can cost the peer port |

## For users and operators

| | |
|---|---|
| [first-use.md](first-use.md) | noticing a stolen key, compressing replies, and a project's history |
| [building-on-it.md](building-on-it.md) | a new user's trial, and each client's times |
| [operators-trial.md](operators-trial.md) | a new operator's trial of every drill, from the guides alone |
| [starting.md](starting.md) | how clients start in a large network, on a slow link or behind a proxy |
| [fleet.md](fleet.md) | voting with thousands of keys, and resuming after a crash |
| [fleet-outbox.md](fleet-outbox.md) | a fleet stores what it was given, until its end is reported |
| [scores.md](scores.md) | a key's score that no server can change |
| [last-agreed.md](last-agreed.md) | finding a project's last agreed hash |
| [python-binding.md](python-binding.md) | Python on the Rust client |
| [typescript.md](typescript.md) | a client with few rules, for browsers |
| [contract.md](contract.md) | a proof that a contract can afford |
| [relay.md](relay.md) | posting batches to a chain |
| [tls.md](tls.md) | TLS in the servers, and a wave of new connections |
| [package.md](package.md) | one command for a release |
| [scheduled-upgrades.md](scheduled-upgrades.md) | switching programs at an agreed epoch, and going back |
| [reversible-upgrades.md](reversible-upgrades.md) | an upgrade that can be taken back until everyone has followed |

## Testing and measuring

| | |
|---|---|
| [simulation.md](simulation.md) | the simulator, planted bugs and a million seeds |
| [simulated-costs.md](simulated-costs.md) | charging for work and bytes in the simulator, and searching for the worst attack |
| [parallel-tests.md](parallel-tests.md) | running the tests side by side |
| [changed-tests.md](changed-tests.md) | each test that changed with a fix, and whether it is as strict |
| [contradictions.md](contradictions.md) | where two documents disagreed, and which stands |
| [links.md](links.md) | delays, cuts and processes without root |
| [load-generator.md](load-generator.md) | a load that does not get in its own way |
| [waves.md](waves.md) | waves and fleets in the benchmark |
| [baseline.md](baseline.md) | the first version that did the job, and its figures |
| [separate-machines.md](separate-machines.md) | real networks and real power loss |
| [figures-with-the-gate.md](figures-with-the-gate.md) | all figures from before bundles and the waiting room |
| [one-machine.md](one-machine.md) | timed in turn with the baseline and `81a23fb`, and the last runs by epoch |
| [field.md](field.md) | the trial on separate machines |
| [cost-of-the-fixes.md](cost-of-the-fixes.md) | what a round of fixes for correctness cost in speed |

## Open bugs

[The README](../README.md#known-issues) describes every open bug. [`tests/known`](../tests/known/bugs.toml) has those that a script shows on real processes. What a fix left open is on that fix's page, and has no test.
Each one below has a page, and a test that is expected to fail, but for the replays, whose test passes narrowly, and the overwritten attestations, which have none. CI leaves out the scripts that could depend on a race.

| bug | found by |
|---|---|
| [A late wave loses votes if its validators are too slow to read it before the cutoff](bugs/load/late-wave-loses-votes.md) | a tester on real processes |
| [After an outage of weeks, the present epoch is not final within two epoch lengths](bugs/stalls/long-outage-resumes-slowly.md) | a tester on real processes |
| [A flood from many addresses can keep out large requests that come on new connections](bugs/bounds/many-addresses-keep-out-large-requests.md) | a review |
| [Clients that ask nine validators cause too many copies when the validators are short of processor time](bugs/load/named-crowd-on-slow-validators.md) | a tester on real processes |
| [A flood from many addresses can delay a newcomer's introduction](bugs/bounds/newcomers-wait-behind-strangers.md) | a review |
| [One stranger can keep rescued validators `voting`](bugs/history/one-stranger-holds-validators-at-voting.md) | a tester on real processes |
| [Receipts can resume a little late after a rescue](bugs/rescues/receipts-late-after-a-rescue.md) | the simulator |
| [Receipts can resume a moment too late after many faults at once](bugs/stalls/receipts-resume-just-too-late.md) | the simulator, in one seed of 200,000 |
| [One liar slows every batch by replaying submissions at the cutoff](bugs/load/replays-at-the-cutoff.md) | the simulator |
| [When every link is slow, each submission is sent round several times](bugs/load/slow-links-multiply-copies.md) | the simulator |
| [When every link slows down at once, every validator is busy for a moment](bugs/load/slower-links-look-like-a-queue.md) | the second outside checker |
| [In a lasting overload, a new client's first vote asks more often than it once did](bugs/load/new-client-asks-too-often.md) | a review |
| [A validator with a new disk completes an upgrade alone, and is stranded](bugs/operating/new-disk-settles-alone.md) | a tester on real processes |
| [A relay pays its whole limit after an endpoint has swallowed its transactions](bugs/clients/relay-tips-its-whole-cap.md) | a tester on real processes |
| [One unreadable sector kept a server from starting](bugs/disks/unreadable-sector-stops-the-start.md) | a review, and then a tester on real processes |
| [A latecomer's erased share can be rebuilt from its key](bugs/secrets/absentees-share-is-rebuilt.md) | a review, and then a tester on real processes |
| [After a rescue, a receipted vote on an intact disk is lost with its bundle](bugs/rescues/orphan-is-lost-with-its-bundle.md) | a review, and then a tester on real processes |

These have no test yet:

- [A newcomer on a very slow link cannot sign its handover](bugs/handovers/slow-newcomer-cannot-sign.md)
- With round trips of 6 s at the rated load, [one epoch counted only 4.7%](one-machine.md). [stretched-links.md](stretched-links.md) has the causes that we know.
- A mesh can [recover slowly](unread-overload.md#open) from an overload of the processors, and we have not confirmed that faults alone no longer make it refuse votes.
- With queues of seconds, a vote at a frozen or lying validator [can miss its cutoff](spreading.md).
- At ten times the size, liars [can push the lag to 3.8 s](tails.md#what-is-left).
- A submitter, or a liar that has clients, can [make crowds seem common](crowds.md), so that requests without `sole` pause for about 100 ms.
- On very slow links, a failover [waits for the first validator's copy](bugs/load/slow-links-multiply-copies.md), so a liar there can make that vote late.
- A scheduled upgrade can lose a few votes of older clients, or strand a few validators: see what is left [of the first design](scheduled-upgrades.md#what-is-left) and [the second](reversible-upgrades.md#what-is-left).
- A server's first search for [a last agreed hash](last-agreed.md) after a start reads back through every quiet epoch.
- A client's first start from a URL on a slow link can make a vote late: see [what is left](starting.md#what-is-left).
- The first wave after a start [has its first signatures checked by everyone](checks-under-load.md#left-open).
- On machines that have just booted, [the first wave is slow](field.md#the-final-figures).
- A fleet with a full store [downloads every batch](fleet.md), and its store grows if no server keeps those that it needs.
- A name that was registered after the genesis cannot be looked up while the validators and the anchor log are all down.
- A slow liar can hold up `rescue sign` for about half a minute.
- After more than f faults: [entries in pieces are not rebuilt](bugs/rescues/last-entries-lost-in-a-rescue.md), [a restored quorum makes second batches](bugs/disks/quorum-from-backups.md),
  [a rescue can happen twice](bugs/rescues/rescue-signed-twice-on-old-log.md), [a submission can be listed twice](bugs/rescues/survivor-listed-twice.md),
  and [newcomers that lose their disks stop the mesh](bugs/handovers/stranger-submits-held-back-handover.md).
- A flood of the peer port [drops peers' packets](transport.md#what-it-costs-and-what-is-left). By reading, a liar [may pin much memory](bugs/bounds/peer-port-keeps-whole-datagrams.md) in the QUIC library.

## Limits

Each page argues that no fix can keep the five promises, so [promises.md](../docs/promises.md#what-is-not-promised) states these as limits. Their tests are kept, and are expected to fail.
A later review found that the first three arguments claim too much, so those count as open bugs. Nobody has tried suspending the late window in a rescue,
asking the newcomers' consent to one, or keys for each era that are erased.

| limit | found by |
|---|---|
| [Submissions that only an absent operator's disk holds are never listed if it returns after their window](bugs/rescues/absent-disk-returns-too-late.md) | the outside check |
| [A committee that a rescue has replaced gives void receipts until it hears the anchor log or the rescued mesh](bugs/rescues/replaced-committee-gives-void-receipts.md) | the outside check |
| [A retired committee's keys can answer the roll call of an anchor log that has no copy of their handover](bugs/handovers/retired-keys-answer-the-roll-call.md) | a review |
| [Snapshots of whole machines revive an era that is over, where they cannot reach the anchor log](bugs/disks/snapshots-revive-an-era.md) | the outside check |

## Fixed bugs

Each has a page in the folder of its cause. [The earliest](bugs/early.md) share one page.

- [A server answered from what it last knew](bugs/freshness)
- [A rescue lost, repeated or revived something](bugs/rescues)
- [A disk was old, damaged or failing](bugs/disks)
- [Old batches were not fetched, or were given up too soon](bugs/history)
- [A change of committee left someone out, or a leaver was still believed](bugs/handovers)
- [A client went by one server's word](bugs/one-server)
- [A client gave up, waited too long or crashed](bugs/clients)
- [An amendment did something other than what was ordered](bugs/registry)
- [Our own rules cost votes or multiplied work](bugs/load)
- [Something had no bound, or the wrong one](bugs/bounds)
- [The mesh or its anchoring did not resume in time](bugs/stalls)
- [A secret could leak](bugs/secrets)
- [A process or a command misled its operator](bugs/operating)
- [A test depended on chance](bugs/tests)
