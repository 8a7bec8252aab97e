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
| [open-epochs.md](open-epochs.md) | a bounded backlog, gaps, validators that forget, and a schedule that widens |
| [void-epochs.md](void-epochs.md) | no result for an epoch in which honest voters could not vote. Largely superseded by the next |
| [troubled-epochs.md](troubled-epochs.md) | withholding the results that missing votes could change, and the switch to that rule |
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
| [held-batches.md](held-batches.md) | whoever knows of a batch holds it, so that a rescue cannot replace it |
| [given-up-epochs.md](given-up-epochs.md) | a rescue loses batches, and contradicts none |
| [readers-and-rescues.md](readers-and-rescues.md) | readers believe only what cannot be replaced |
| [redeeming.md](redeeming.md) | a receipt stays redeemable after a rescue |
| [what-cannot-be-known.md](what-cannot-be-known.md) | which losses after more than f faults no program can prevent |
| [copies.md](copies.md) | the first design for copies, which lost |
| [moves.md](moves.md) | why a move is explicit, and any other copy is a lost disk |
| [quorum.md](quorum.md) | one rule for whether there is a quorum |
| [spare-handovers.md](spare-handovers.md) | what the anchor log keeps apart from its data |

## Waves and overload

| | |
|---|---|
| [overload.md](overload.md) | shedding what the mesh cannot take |
| [gate.md](gate.md) | admission by Little's law, and telling a queue from a long link. Superseded by the next |
| [waiting-room.md](waiting-room.md) | one window and a waiting room, in place of the gate, the door and jams |
| [one-queue.md](one-queue.md) | one queue at the door, in place of the ration and the waiting room |
| [review-of-admission.md](review-of-admission.md) | what a hostile review of admission and bundles found |
| [voting-first.md](voting-first.md) | voting before the API, when the processor is full |
| [unread-overload.md](unread-overload.md) | an overload that the API cannot even read |
| [signs-of-strain.md](signs-of-strain.md) | how an overload is noticed, and whom a validator believes |
| [client-retries.md](client-retries.md) | clients that retry from a budget, and believe only f + 1. The budget has since gone |
| [spreading.md](spreading.md) | clients that spread, and share what they learn |
| [one-rule.md](one-rule.md) | one rule of failover in the client, in place of the budget and the survey |
| [one-handshake.md](one-handshake.md) | a client in a crowd bears with a validator that is probably at work, and ends needless calls |
| [one-call.md](one-call.md) | the rule that replaced it: stay with a validator that gives signs of life, or that proves an outage |
| [early-sign.md](early-sign.md) | a ping in the vote's packet shows that a validator runs, and why not the reply's head |
| [signed-refusals.md](signed-refusals.md) | one reply brings every validator's refusal in an outage, and why no threshold of them is a proof |
| [storm-model.md](storm-model.md) | a model of storms that agrees with the field, and what it says of each rule |
| [short-queue.md](short-queue.md) | callers go in order, and the kernel drops the rest |
| [outcomes-on-time.md](outcomes-on-time.md) | from the cutoff to verified outcomes |
| [late-votes.md](late-votes.md) | late votes wait for the room that parcels have proved |
| [epoch-of-the-return.md](epoch-of-the-return.md) | what delays the first epoch after an outage |
| [patient-outcomes.md](patient-outcomes.md) | why a crowd's outcomes wait on the connections that it has, and take turns at the anchor log |
| [storms.md](storms.md) | a server in a storm of calls: the order of handshakes and evictions, and vouchers for gateways |
| [client-packets.md](client-packets.md) | every packet of a lone client's epoch, and why a receipt does not fit one |
| [gateways.md](gateways.md) | a keyless front that the validator need not know of or trust |
| [gateway-limits.md](gateway-limits.md) | when a gateway gives its validator up, where clients wait, and whose credit pays |
| [serving.md](serving.md) | what a lone client costs a server: wake-ups, slots, handshakes and a small certificate |
| [uplink.md](uplink.md) | one order for the uplink, with no stated rate |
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
| [statements.md](statements.md) | outcomes in under a kilobyte, from a signed statement |
| [reduction.md](reduction.md) | counting an epoch: first sorted ahead, now in parts |
| [cost.md](cost.md) | slow disks, fair turns, and where the CPU goes |
| [fill-grace-lead.md](fill-grace-lead.md) | the three settings, and where the cores went |
| [beat.md](beat.md) | fewer parcels in a quiet lane |
| [parcel-form.md](parcel-form.md) | the forms in which memory and the write-ahead log keep a parcel |
| [old-proofs.md](old-proofs.md) | the index by which a stored batch gives proofs |
| [parcel-encoding.md](parcel-encoding.md) | encoding a parcel once for all peers |
| [transport.md](transport.md) | QUIC against striped TCP, on paths that lose packets |
| [quic-window.md](quic-window.md) | QUIC's window, for waves and after loss |
| [packets.md](packets.md) | larger packets between validators, where the path takes them |
| [wake-ups.md](wake-ups.md) | which messages need not wake the driver, and what shares a packet |
| [fewer-certificates.md](fewer-certificates.md) | checking fewer certificates, and what a full mesh checks twice |
| [unfinished-packets.md](unfinished-packets.md) | switches for the beat and for checks in a full mesh, and how they fared |
| [vote-cost.md](vote-cost.md) | where a vote's processor time goes, and which aims for it are missed |
| [link-threads.md](link-threads.md) | spare threads for the links, only during a surge |
| [paths.md](paths.md) | replacing a network path that stops working |
| [inlets.md](inlets.md) | a socket for each peer on one port, so that a flood delays only its sender |
| [debts.md](debts.md) | fetching on a link of unknown speed |
| [introductions.md](introductions.md) | finding a validator that missed a handover, and what strangers can cost the peer port |

## For users and operators

| | |
|---|---|
| [first-use.md](first-use.md) | noticing a stolen key, compressing replies, and a project's history |
| [building-on-it.md](building-on-it.md) | a new user's trial, and each client's times |
| [operators-trial.md](operators-trial.md) | a new operator's trial of every drill, from the guides alone |
| [time-to-compute.md](time-to-compute.md) | giving snapshotters time between a block and its cutoff |
| [holding-votes.md](holding-votes.md) | by whose clock a held vote leaves, and when it is looked up and signed |
| [first-hash.md](first-hash.md) | a validator keeps the first hash of a worker that has lost its record |
| [starting.md](starting.md) | how clients start in a large network, on a slow link or behind a proxy |
| [light-start.md](light-start.md) | starting from a summary of the genesis |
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
| [upgrade-from-20459948.md](upgrade-from-20459948.md) | the released network, with its files, clients and contract, taken to this release |
| [calls-timed.md](calls-timed.md) | what each call takes in three clients, and attempts to break the new ones |
| [reversible-upgrades.md](reversible-upgrades.md) | an upgrade that can be taken back until everyone has followed |

## Testing and measuring

| | |
|---|---|
| [simulation.md](simulation.md) | the simulator, planted bugs and a million seeds |
| [simulated-costs.md](simulated-costs.md) | charging for work and bytes in the simulator, and searching for the worst attack |
| [crates.md](crates.md) | taking the history and the routes out of the node, and the circles that are left |
| [parallel-tests.md](parallel-tests.md) | running the tests side by side |
| [changed-tests.md](changed-tests.md) | each test that changed with a fix, and whether it is as strict |
| [outside-checks.md](outside-checks.md) | earlier checks from outside, with their failures and void runs |
| [full-turnout.md](full-turnout.md) | holding each result to all the votes that were sent |
| [contradictions.md](contradictions.md) | where two documents disagreed, and which stands |
| [links.md](links.md) | delays, cuts and processes without root |
| [load-generator.md](load-generator.md) | a load that does not get in its own way |
| [waves.md](waves.md) | waves and fleets in the benchmark |
| [crowd-benchmark.md](crowd-benchmark.md) | lone clients, TLS and limited uplinks in the benchmark |
| [where-the-time-goes.md](where-the-time-goes.md) | each phase of an epoch in the field, beside the hardware's limit |
| [baseline.md](baseline.md) | the first version that did the job, and its figures |
| [separate-machines.md](separate-machines.md) | real networks and real power loss |
| [figures-with-the-gate.md](figures-with-the-gate.md) | all figures from before bundles and the waiting room |
| [one-machine.md](one-machine.md) | timed in turn with the baseline and `81a23fb`, and the last runs by epoch |
| [field.md](field.md) | the trial on separate machines |
| [cost-of-the-fixes.md](cost-of-the-fixes.md) | what a round of fixes for correctness cost in speed |

## Open bugs

[The README](../README.md#known-issues), [the known issues](../docs/known-issues.md) and [the fault model's limits](../docs/promises.md#what-is-not-promised) say what each means for a user. An *expected failure* is a test that passes only while the bug shows. CI runs those, but for the scripts that `tests/known/bugs.toml` marks `by_name`.
A fix was *tried* if one was built and fell short. After a *partial* one, the rest was not tried. Where *none is possible*, the page gives the argument.
Some pages say "fixed" of the bug that they are about, and name what is left. A row with no link has no page yet.

### Lost data and wrong answers, with at most 8 faulty validators

No lost receipt or second batch is known.

| bug | a fix | expected failure |
|---|---|---|
| [While an honest validator is down, liars' votes from after the cutoff count](troubled-epochs.md#votes-that-liars-backdate) | partial | `nor_does_one_for_which_they_hold_them_open_for_less`, `nor_one_that_only_their_delayed_digests_list` |
| [A strained epoch can give a hash in an exact tie, or if the loss follows the hash](troubled-epochs.md#the-margin) | tried | `an_overload_that_takes_only_one_projects_later_votes_gives_it_no_result` |
| [An overload at a proxy, or at a gateway that is not heard, troubles no epoch](signs-of-strain.md#open) | partial | `an_overload_that_is_only_at_proxies_gives_no_wrong_result`, `the_eviction_of_voters_is_a_sign_although_a_proxy_gives_them_one_address`, `the_overload_of_an_unlisted_gateway_that_brings_a_crowds_votes_is_a_sign` |
| [The loss of gateways whose URL is not published troubles no epoch](bugs/counting/unpublished-gateways-are-not-missed.md) | the rest is fixed | `tests/known/run restart-forgets-dead-gateways` |
| [A worker that has lost its record cancels its own vote](bugs/clients/lost-record-cancels-a-vote.md) | partial | `a_lost_record_costs_no_vote_even_at_a_validator_that_lacks_the_first_hash` |
| [A second gateway hides the pause of the published ones](bugs/counting/side-door-hides-paused-gateways.md) | the rest is fixed | `tests/known/run side-door-hides-paused-gateways` |
| [On very slow links, an outage of a few seconds passes for calm](bugs/counting/short-outage-on-slow-links-passes-for-calm.md) | not tried | `an_outage_of_a_few_seconds_troubles_its_epoch_on_slow_links_too` |
| [A member of a crowd whose round trips take 900 ms cannot leave a validator that is frozen behind its gateway](bugs/counting/far-member-cannot-leave-a-holder.md) | the rest is fixed | `a_validator_that_freezes_behind_its_gateway_costs_a_far_member_no_vote` |
| [A liar that says `busy` makes a TypeScript member's vote late, if its clock is slow](bugs/clients/typescript-member-stays-at-a-refuser.md) | the rest is fixed | "a member whose clock is 2 s slow leaves a liar that says busy in time" |
| [The anchor log can show a rescue that was called off, to a reader that cannot ask its signers](bugs/rescues/log-hides-a-rescue.md) | the rest is fixed | none |
| [A disk that loses synced bytes in a power cut can make its validator contradict itself](bugs/disks/power-cut-loses-synced-bytes.md) | none is possible | `a_synced_group_that_a_power_cut_takes_with_the_note_of_the_end_is_missed` |

### Lost data and wrong answers, after more than 8 have failed

Most of these are [the limits of the fault model](../docs/promises.md#what-is-not-promised). *The last resort* is a rescue that gives up batches of which no signer has a copy, even in its key folder.

| bug | a fix | expected failure |
|---|---|---|
| [A rescue loses a last batch that no honest signer held](bugs/rescues/rescue-replaces-what-is-out-of-reach.md) | none is possible | `and_a_last_batch_that_was_final_only_there` |
| [The last resort loses final batches, and the headers that stand in have other hashes](given-up-epochs.md#what-is-left) | the rest is fixed | the outside scenes of `MAY_SHOW` |
| [After a rescue, a receipted vote is never listed unless its disk returns or its receipt is posted](redeeming.md) | partial | `a_vote_is_listed_although_neither_its_disk_nor_its_receipt_comes_back` |
| [New disks never redeem a receipt if no validator keeps the batches since the rescue](bugs/rescues/new-disks-never-redeem.md) | the rest is fixed | `and_even_if_none_does` |
| [With short epochs, a slow disk that starts with the rest of a rescue misses its receipts' deadline](bugs/rescues/slow-starter-loses-its-receipts.md) | partial | `and_so_does_one_whose_slow_disk_holds_up_its_start_for_longer` |
| [A batch's entries are lost if every holder deletes them or loses its disk](bugs/rescues/entries-need-a-recipe.md) | not tried | none |
| [The last resort undoes the amendments of the batches that it gives up](bugs/rescues/rescue-undoes-amendments.md) | the rest is fixed | `a_rescue_keeps_a_revocation_of_which_no_copy_is_left` |
| [A committee that the last resort has replaced gives void receipts until it hears of that](bugs/rescues/replaced-committee-gives-void-receipts.md) | the rest is fixed | `a_committee_that_a_rescue_replaced_gives_no_receipt_although_it_cannot_reach_the_log` |
| [After a rescue, a vote is listed twice if the entries of a recent batch are lost](bugs/rescues/lost-entries-are-listed-again.md) | only the loss of the key folders too remains | `a_vote_is_not_listed_again_although_every_copy_of_its_batchs_entries_is_lost` |
| [A liar can pass off a settled batch that the last resort replaced](bugs/rescues/liar-passes-off-a-replaced-batch.md) | the rest is fixed | `nor_one_that_the_last_resort_replaced_although_it_was_settled` |
| [A restored quorum that cannot reach the log makes second batches](bugs/disks/restored-quorum-signs-again.md) | block snapshots, and backups with no stamps, remain | `block_snapshots_make_no_rival_although_the_log_is_down` |
| [A backup from just before a crash passes for the original, if `scp -r` writes it into the same files](bugs/disks/backup-written-back-within-an-epoch.md) | the rest is fixed | `so_does_one_that_follows_links_and_keeps_no_times` |
| [An original passes for a sound disk until it sees a batch that its copy has signed](bugs/disks/left-behind-originals-pass-for-sound.md) | the rest is fixed | none |
| [An old copy of the spare handovers, or a fresh `new-network`, puts the founders back in office at the log](copies.md) | not tried | `nor_in_one_that_has_lost_both_folders_and_is_told_again_that_the_network_is_new` |
| [Snapshots of whole machines revive an era that is over, where they cannot reach the anchor log](bugs/disks/snapshots-revive-an-era.md) | only block snapshots remain | `nor_does_a_block_snapshot_of_both_folders` |
| [One rescue can happen twice](bugs/rescues/rescue-happens-twice.md) | none is possible | `a_rescue_happens_once_although_the_log_and_every_machine_go_back_to_before_it` |
| [A quorum of retired keys can forge its own era, for a reader who is offline or has heard of no handover](bugs/handovers/retired-keys-forge-their-era.md) | the rest is fixed | `retired_keys_cannot_forge_a_batch_of_their_own_era` |
| [A retired committee's keys can plant forgeries in a log that has heard of no handover](bugs/handovers/retired-keys-answer-the-roll-call.md) | none is possible | `nor_do_they_in_a_log_that_has_heard_of_no_handover` |
| [A retired committee's shares can sign for the contract](bugs/handovers/retired-shares-sign-for-the-contract.md) | none is possible until the handover is posted | "retired shares cannot name another successor before their handover is posted" |
| [Retired shares can forge an unposted epoch of their era, even after their handover is posted](bugs/handovers/retired-shares-sign-for-the-contract.md) | tried | "retired shares cannot forge an unposted epoch after their handover is posted" |

### Security holes

| bug | a fix | expected failure |
|---|---|---|
| [A dishonest registrar can go on filling memory by revoking keys one by one](bugs/bounds/registrar-fills-memory.md) | the rest is fixed | `a_keys_weight_covers_its_revocation` |
| [A flood from ever new addresses keeps out requests that come on new connections](bugs/bounds/many-addresses-keep-out-large-requests.md) | the rest is fixed | `nor_does_a_flood_that_never_uses_an_address_twice` |
| [Servers on one machine each size their connections for all of its memory](bugs/bounds/crafted-submitters-fill-memory.md) | the rest is fixed | none |
| [Calls for TLS from 128 addresses fill the queue for handshakes](bugs/bounds/one-address-shuts-the-tls-port.md) | the rest is fixed | `calls_from_128_addresses_keep_no_voter_out` |
| [A latecomer's erased share can be rebuilt from its key](bugs/secrets/absentees-share-is-rebuilt.md) | tried | `tests/known/run absentees-share-is-rebuilt` |
| [One absent or lying member keeps retired shares from being erased](bugs/handovers/absentee-blocks-the-erasure.md) | tried | `a_member_that_pretends_to_be_fetching_keeps_no_share_alive` |
| [The name `tidemark-mesh` is not reserved on PyPI](bugs/clients/python-name-is-a-strangers.md) | it needs a person | none |
| [A withdrawn gateway key passes for its validator for two more days](bugs/gateways/withdrawn-key-outlives-its-withdrawal.md) | not tried | `a_withdrawn_key_stops_passing_for_its_validator_within_an_hour` |

### Halts and hangs

| bug | a fix | expected failure |
|---|---|---|
| [The first epochs of a slow spell, and those of a long stall, take no votes](open-epochs.md#what-it-costs) | partial | `every_timely_vote_counts_although_one_agreement_stalls_for_a_minute` |
| [After a slow spell, a revoked key votes on for many epochs](bugs/registry/revocation-waits-after-a-slow-spell.md) | it is the price of a fix | `tests/known/run revocation-waits-after-a-slow-spell` |
| [A rescue just after a slow spell gives no receipts for many epochs](bugs/rescues/rescue-after-a-slow-spell-resumes-late.md) | not tried | `tests/known/run rescue-after-a-slow-spell-resumes-late` |
| [On very slow links, a new committee's first two epochs count no vote](bugs/handovers/handover-in-a-slow-spell-pauses.md) | partial | `tests/known/run handover-in-a-slow-spell-pauses` |
| [An overload that validators cannot read spoils the epochs after it](bugs/load/unread-overload-outlasts-itself.md) | tried | `so_it_is_after_an_overload_that_the_validators_cannot_read` |
| [A peer's path that blocks UDP, or carries under 1,200 bytes, is never healed](paths.md#what-is-left) | not tried | `a_path_that_carries_no_packet_of_1200_bytes_gets_a_link` |
| [The mesh pauses if over f key folders fill while the log is down](bugs/rescues/full-key-folder-settles-batches.md) | it is the price of a fix | `receipts_go_on_without_the_log_although_more_than_f_key_folders_are_full` |
| [An upgrade that completes without its absentees halts if liars then leave](troubled-epochs.md#the-switch) | it is the price of a fix | none |
| [In an outage during an upgrade, liars can have a new disk that has not heard every peer send a digest that the rest ignore](troubled-epochs.md#the-switch) | the rest is fixed | `nor_if_the_new_disk_has_never_heard_one_of_them` |
| [After faults in an upgrade, the honest may need a seventh epoch to reunite](bugs/operating/reunion-takes-a-seventh-epoch.md) | its causes are known | `so_do_they_within_six_epochs_under_ten_times_as_many_seeds` |
| [Restoring the key folder can make a sound data folder count as lost](bugs/disks/key-backup-copied-over-halts-the-mesh.md) | tried twice, and undone | `key_folders_that_are_unpacked_from_a_backup_cost_no_sound_data_folder`, `tests/known/run key-backup-copied-over-halts-the-mesh` |
| [An upgrade that goes back costs some of an epoch's votes](bugs/operating/failed-upgrade-loses-votes.md) | not tried | `every_timely_vote_counts_in_an_upgrade_that_goes_back` |
| [A disk that is replaced during a handover sits out for longer](bugs/disks/new-disk-sits-out-a-handover.md) | the rest is fixed | `nor_does_one_that_is_replaced_during_it` |
| [A new disk that starts during a failed upgrade can take just over five epochs to vote](bugs/history/new-disk-takes-over-five-epochs.md) | partial | none |
| [After an outage of weeks, the present epoch is not final within two epoch lengths](bugs/stalls/long-outage-resumes-slowly.md) | partial | `the_gaps_of_a_year_long_outage_can_be_signed_within_two_epochs`, `receipts_go_on_for_as_long_as_the_gaps_take` |
| [On links far slower than advised, liars' full lanes make resuming as slow as one copy of them](bugs/bounds/long-leads-get-no-hauls.md) | the rest is fixed | `epochs_resume_in_time_after_full_lanes_on_a_fifth_of_the_usual_link` |
| [Receipts can resume a little late after a rescue](bugs/rescues/receipts-late-after-a-rescue.md) | not tried | `receipts_resume_in_time_for_a_client_that_asks_just_after_a_liar` |
| [If all clocks jump ahead together and are put right, receipts stop until that time comes](bugs/stalls/clocks-that-jump-together-stop-receipts.md) | none is possible | `and_so_does_one_whose_clocks_were_all_ahead_once_they_are_put_right` |
| [The mesh stops for good if too many newcomers lose their shares as they take office](bugs/handovers/newcomers-lose-their-shares.md) | not tried | `the_mesh_outlasts_newcomers_who_lose_their_disks_and_shares_as_they_take_office` |
| [If a header is lost everywhere, an emptied log never anchors again](bugs/history/emptied-log-never-resumes.md) | partial | `an_emptied_log_anchors_again_although_one_header_is_lost_everywhere` |
| [So it is if an amendment's signature is lost everywhere](bugs/registry/unsigned-amendment-strands-the-log.md) | partial | `a_batch_is_anchored_although_its_amendments_signature_is_lost_everywhere` |
| [On a starved machine, most rescues miss the two epochs for resuming](bugs/tests/rescue-check-measures-its-neighbours.md) | not tried | none |
| [In a large crowd, a liar or a validator that is frozen behind a gateway holds an outcome for 18 s, and the log's turn takes minutes](outcomes-on-time.md) | partial | `a_member_leaves_a_validator_that_has_frozen_behind_its_gateway_soon_after_the_cutoff` |
| [A reader who knows one URL can be denied all service](bugs/rescues/named-log-tells-of-a-called-off-rescue.md) | partial | none |
| [A light client cannot start while fewer than f + 1 validators answer](light-start.md) | not tried | `a_client_starts_although_only_f_validators_answer` |
| [A slow liar can keep a reader from its error for minutes, with a genesis or amendments](bugs/clients/slow-liar-delays-an-error.md) | the rest is fixed | `a_liar_that_trickles_a_genesis_is_given_up_within_two_minutes` |

### Timely votes that do not count

| bug | a fix | expected failure |
|---|---|---|
| [When 8 fail under a crowd that is too large, the calls at a round's end fill the machines](one-call.md) | partial | `nor_does_one_that_is_an_eighth_larger` |
| [After an outage, a crowd's first epochs count only some of their votes](epoch-of-the-return.md) | partial | `tests/known/run outage-makes-a-crowd-call-without-end` |
| [A wave in mid-epoch that follows many old votes loses a few](bugs/load/wave-behind-old-votes-loses-a-few.md) | tried | `old_votes_are_listed_in_the_time_that_a_wave_leaves_and_cost_it_nothing` |
| [A validator that is always slow and never idle packs no late votes](late-votes.md) | not tried | `a_validator_that_is_always_slow_and_never_idle_packs_some_late_votes` |
| [A late wave of keys' later votes is partly refused, although the machines have room](bugs/counting/later-votes-hide-an-overload.md) | not tried | `and_so_is_the_same_wave_of_keys_later_votes` |
| [In a crowd, a minority that was cut off counts as away for 6.5 s more, which can stop an epoch](bugs/counting/minoritys-refusals-stop-an-epoch.md) | it is the price of proving outages | `tests/known/run minoritys-refusals-stop-an-epoch` |
| [In a crowd with short epochs, an outage stops the healthy epochs after it](bugs/counting/refusals-stop-later-short-epochs.md) | not tried | `tests/known/run refusals-stop-later-short-epochs` |
| [In a crowd, two silent validators make a client's next vote late too](one-handshake.md#two-silent-validators) | not tried | `after_all_were_silent_two_that_still_are_make_no_vote_late` |
| [A network that was founded with no time to compute cannot be given any](bugs/clients/default-founding-makes-every-vote-late.md) | fixed for new networks | none |
| [A fast clock that has heard only liars believes that its held vote is late](holding-votes.md) | partial | `nor_one_who_is_the_first_to_answer_and_agrees_with_that_clock` |
| [While an upgrade can be taken back, a void epoch calls timely votes late](troubled-epochs.md#the-switch) | the rest is fixed | `a_timely_vote_at_the_end_of_an_outage_counts_on_trial_too` |
| [One liar can have every lane pack a few hundred replays at the cutoff](bugs/load/replays-at-the-cutoff.md) | partial | `that_liar_cannot_have_every_lane_pack_its_replays` |
| [Whoever holds enough registered keys can push honest votes out](bugs/load/many-keys-crowd-out-votes.md) | partial | `not_even_if_those_are_more_than_the_whole_mesh_can_serve` |
| [A fleet or a library learns of a revoked key only when it sends the vote](bugs/clients/held-vote-fails-late.md) | partial | none |
| [At a gateway, one vote that waits for another lane holds up all that were merged with it](bugs/gateways/one-vote-holds-up-its-neighbours.md) | not tried | `a_vote_that_the_validator_is_slow_to_answer_holds_up_no_other` |
| [A bare quorum that returns beside frozen validators counts 97% of a herd](one-queue.md) | not tried | none |
| [A late wave loses votes if its validators are too slow to read it before the cutoff](bugs/load/late-wave-loses-votes.md) | tried | `a_wave_that_ends_two_seconds_before_the_cutoff_is_all_counted_by_a_slow_mesh` |
| [Frozen or lying validators can make a vote late that was sent 5 s early, if links are slow](bugs/clients/silent-validators-make-a-vote-late.md) | partial | `and_so_does_one_whose_long_waits_are_due_to_slow_links` |
| [On slow disks, part of a late burst of bundles is refused](bugs/load/slow-syncs-refuse-a-burst.md) | partial | `so_does_a_mesh_of_twenty_five` |
| [Votes for the epochs that a rescue reopens are late](bugs/rescues/votes-for-reopened-epochs-are-late.md) | not tried | `a_vote_for_an_epoch_that_a_rescue_has_reopened_is_on_time` |
| [An overload leaves more in flight at the cutoff than the gate did](bugs/load/overload-queues-at-the-cutoff.md) | not tried | `in_an_overload_little_is_left_queueing_at_the_cutoff`, `it_is_gone_although_cutoffs_pass_meanwhile` |
| [On thin links and a busy machine, receipts come long after their wait](bugs/load/thin-links-delay-receipts.md) | partial | none |
| [After an outage or a start, a slow mesh opens an epoch too late for its votes](bugs/load/epoch-opens-too-late.md) | tried | `votes_that_come_before_a_slow_mesh_has_opened_their_epoch_are_all_counted` |
| [Clients that are new to very slow links lose a few votes](bugs/load/first-slow-epoch-loses-votes.md) | partial | `every_timely_vote_is_counted_even_before_clients_know_that_the_links_are_slow` |
| [Links that slow down by seconds at once cost some votes](bugs/load/sudden-stretch-uses-up-the-lead.md) | not tried | `not_even_if_they_slow_down_by_seconds` |
| [After an outage, a key's timely vote is refused if its late ones use its allowance at every live validator at once](bugs/load/late-votes-fill-every-lane.md) | partial | `so_do_those_that_go_to_them_all_at_once` |
| [A client's first vote can be late on a slow link, if it starts from the whole genesis](bugs/clients/first-start-on-a-slow-link.md) | not tried | `a_first_start_from_a_url_does_not_wait_for_the_whole_genesis` |

### The rest

| bug | a fix | expected failure |
|---|---|---|
| [On a starved machine, a refusal for want of a quorum is late](../tests/outside/RESULTS.md) | not tried | none, since it takes a starved machine |
| [Receipts take longer in an overload of the processors than they did](one-queue.md) | tried | none, since it is a matter of speed |
| [Seventeen outside runs broke a promise of time, and passed when played again](outside-checks.md) | the cause is unknown | none |
| [`/readyz` says 200 for 3 s while acks are withheld, and a hung disk holds a request for 15 s](quorum.md) | partial | none |
| [After a long freeze, validators say `busy` for 0.3 s under no load](bugs/load/a-thaw-passes-for-an-overload.md) | partial | none, since one more run of its scene did not show it |
| [Readers are not held back on a thin or dropping uplink, at remote gateways, at observers or at the log](uplink.md) | partial | none |
| [In a crowd's wave, bursts of parcels overflow the uplink](uplink.md#what-it-does-not-do) | not tried | `so_it_does_after_acks_have_been_slow_for_a_moment` |
| [A lying favourite makes single epochs take over 3 s](bugs/load/lying-favourite-slows-an-epoch.md) | not tried | none |
| [Liars' forks cost 6 s and 190 MB once a day](bugs/load/forks-cost-memory-once-a-day.md) | not tried | none |
| [Browsers and Node.js do not leave the address of a gateway that has lost its validator](bugs/gateways/clients-stay-with-a-cut-off-gateway.md) | fixed in the other clients | none |
| [`score` over a rescue reads every batch up to the present](redeeming.md) | not tried | none |
| [In large runs, offers to the anchor log timed out](bugs/bounds/storm-shuts-the-anchor-log.md) | partial, since the cause is unknown | none |
| [A full server can end an address's only stream](bugs/bounds/a-full-server-refuses-followers.md) | tried | `an_address_keeps_its_only_stream_however_long_the_server_is_full` |
| [A later name cannot be looked up while every server is down](bugs/clients/no-names-without-servers.md) | none is possible | `a_new_client_finds_a_later_name_while_every_server_refuses` |
| [A restarted validator, or a newcomer, knows of no submitter's debt](bugs/bounds/restart-forgives-debts.md) | not tried | `nor_does_a_restart` |
| [When every link is slow, each submission is sent round several times](bugs/load/slow-links-multiply-copies.md) | tried | `when_every_link_is_slow_each_submission_is_still_sent_round_about_once` |
| [Clients that ask nine validators cause too many copies when the validators are short of processor time](bugs/load/named-crowd-on-slow-validators.md) | tried | `a_client_that_asks_nine_slow_validators_has_its_submissions_sent_round_about_once` |
| [After a restart, the search for a hash that is weeks old can time out](bugs/clients/first-search-times-out.md) | not tried | `the_first_search_after_a_start_finds_a_hash_that_is_two_weeks_old` |
| [A fleet of over 256 keys downloads 4 GB a day once its store is full](bugs/clients/full-fleet-downloads-every-batch.md) | partial | none |

Receipts can also [resume late after many faults at once](bugs/stalls/receipts-resume-just-too-late.md), for the same reason as after a rescue.
One gap is in the tests alone: [the simulated anchor log never lies](bugs/rescues/simulator-excuses-too-much.md).
No [unconfirmed report](bugs/unconfirmed.md) is left.

## Fixed bugs

Each has a page in the folder of its cause. [The earliest](bugs/early.md) share one page.

- [A result came from only some of the votes](bugs/counting)
- [A gateway differed from its validator](bugs/gateways)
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
