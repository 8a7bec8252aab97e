# Tests that changed with their fixes

When a test fails, we fix the system. A test may change only if it was wrong, and its successor must be as strict.
A review that wrote none of these changes read each one since `30db6329`. It compared the code, and did not run the old tests.

## Tests

| test | change | why | checked by: a review |
|---|---|---|---|
| `a_vote_outlasts_the_clients_patience_until_its_cutoff` | Now `…_until_its_late_window_ends`, at four ages. | It demanded [the bug](bugs/clients/fleet-gives-up-at-the-cutoff.md). | Stricter: it tries both sides of the limit. |
| `nothing_is_signed_for_a_forgotten_epoch_and_open_epochs_are_not_forgotten` | Its log serves headers. | The store's floor now needs one. | The same assertions. |
| `a_liars_words_cannot_steer_a_terminal_or_fill_a_log` | The liar's words go in a URL's path too. | A fragment is now refused. | Stricter: four errors for three. |
| `a_store_of_the_format_fleet_1_opens_whole` | It sorts the reports. | They no longer end at once, so their order is a race. | As strict: no order is promised. |
| `orders_that_undo_each_other_do_nothing_the_second_time` | Replacing a key twice moved to the test of refusals. | It demanded [the bug](bugs/registry/replaced-key-registers-again.md). | Stricter: three more refusals. |
| `registry_apply_can_be_run_again_after_it_was_interrupted`, `a_file_of_orders_that_has_been_carried_out_does_nothing_the_second_time`, and the outside check of amendments | A second run may add one amendment, which must be empty. | Sending nothing [let a draft undo a revocation](bugs/registry/sign-leaves-note-stale.md). | The old count was wrong. As strict about what the registry says. |
| `a_share_is_finished_once_its_era_is_signed_and_its_handover_is_whole`, `a_batch_that_nobody_keeps_and_a_handover_that_is_never_whole_delay_an_erasure_only_for_a_time` | Now `a_share_is_finished_only_once_every_attestation_of_its_key_is_whole` and `a_batch_that_we_do_not_keep_holds_a_share_back_too`. Every attestation must be whole, with no time limit. | They demanded [the early erasure](bugs/handovers/handover-attestation-lost.md). | As strict. One still demands that the share is finished in the end. |
| `a_signer_that_keeps_little_refills_an_emptied_log_from_an_observer`, `validators_and_the_status_warn_of_a_log_that_needs_a_batch_which_nobody_keeps` | They delete the outlines first. | Pruning no longer causes the loss that they need. | The same assertions. |
| `a_batch_that_is_not_kept_or_not_fetched_yet_is_called_that_on_every_route` | 100 are missing, not 18. | Outlines count. | As exact. |
| `an_amendment_is_taken_only_with_its_registrars_signature`, `a_refilled_log_does_not_deny_an_amendment_that_its_batches_name` | Moved to `amendments.rs`. The second, renamed, deletes the log's copy. | A batch now [waits for its amendment](bugs/rescues/rescue-without-the-amendment-halts.md). | The same verdicts. |
| The anchor log's fixture | Its network starts in 2096. | From 1970, every batch would be [overdue](bugs/freshness/cut-off-log-answers-as-current.md). | The same assertions. `overdue.rs` has the other case. |
| `hand_over_to_absentees`, in `disks/successors.rs` | Stand-ins give the dead newcomers' statuses until the handover. | Validators [now ask](bugs/handovers/stranger-submits-held-back-handover.md). | As strict: the newcomers still miss the handover. |
| The outside scenes `handover-newcomers-down-*` | They demand no handover while the newcomers are down, and kill them again after it. | They demanded that same bug. | The old ones were wrong. Only `successors.rs` now has newcomers that miss the handover. |
| `long_replies_pass_whole_through_a_narrow_socket_and_little_is_gathered` | Exactly 32 KiB for short replies, and 16 to 32 for long ones. | Long writes are [no longer gathered](bugs/bounds/unsent-replies-escape-the-budget.md). | The same upper bound. |
| The simulator's `NoStaleDenial`, and the outside checks of denials and last agreed hashes | No time is excused. | They excused [the bug](bugs/freshness/final-batch-is-denied.md). | Stricter. |
| The simulator's mark `LongBehind` | It became `Behind`, by any time at all. | It shared the excuse's limit. | **Weaker:** the sweep no longer showed that processes fall seconds behind. Restored in `6b977fa1`, at 6 s. |
| `is_up_to_date`, in the tests of eras | It read only `is_confirmed`. | That is the old rule's new name. | **Weaker:** denials now go by another rule, which these tests did not read. Since `6b977fa1` they read both. |
| The tests of a lost SIGTERM and a broken pipe, in `process.rs` | No longer expected to fail. | Both are fixed. | Stricter. |
| `two_peers_whose_addresses_are_both_wrong_find_each_other_through_a_third` | No longer expected to fail. It waits for the link, where it slept for 3 s. | It is fixed, and a sleep is a race. | As strict: no time is promised. |
| `a_hash_is_not_signed_without_its_blocks_time_or_epoch`, which was expected to fail | Replaced by two tests of the record of signed votes. | It demanded [a cure that we rejected](bugs/clients/epoch-from-the-clock-makes-conflicts.md). | They show that no votes cancel. The clock can still move a vote, and no test says so. |
| `only_a_batch_from_after_it_found_its_quorum_settles_the_matter`, `a_batch_with_its_own_digest_settles_the_matter_although_its_quorum_faltered` | Settling takes three batches, and links with everyone. | They demanded [the guess](reversible-upgrades.md) that halted meshes. | The old ones were wrong. The new ones are as exact. |
| `a_quorum_that_falters_neither_sends_it_back_at_once_nor_holds_it_longer` | No batch arrives. | A batch now holds a validator. | The same deadline. |
| `a_crash_at_each_step_leaves_the_right_program_running`, `a_validator_without_a_seat_upgrades_only_if_those_who_vote_do` | The label rises, and the copy goes, only once the last validator has followed. | The same. | Each old assertion is still made, later. |
| `an_error_keeps_its_words_between_a_url_and_an_unrelated_at_sign` | Two of six cases are gone. | They [cannot be told from a login](bugs/secrets/error-quotes-a-password.md). | Those demanded the leak. A new test demands that they are hidden. |
| The two tests of debts | They count submissions, and not allowances. | [So do debts](bugs/bounds/debt-is-rounded-up.md). | The same bounds. |
| The planted bug that packs a lane in order of arrival | It is planted in another line. | The old line [was a bug](bugs/load/second-vote-starves.md). | The same test must catch it. Nobody has yet seen it do so. |
| The suite `upgrades` | Only its tests of 25 validators run one at a time. | Time. | No limit changed. |
| `Stack.start`, in `tests/deploy` | It reads every `ENV` line of the image. | The image gained one. | Only the set-up. |
| `a_rescue_keeps_the_final_batches_of_a_running_validator_that_cannot_anchor…` | The rescue must be refused until its signers give up any later batches. | It relied on [one server's word](bugs/rescues/one-stale-server-witnesses-a-rescue.md). | As strict: that validator's batches must still be kept. |
| `nothing_is_given_up_for_a_passing_failure_or_a_dead_disk` | Replaced by a test of 138 outages. | It missed [small reads](bugs/disks/passing-read-errors-erase-the-archive.md). | Stricter about zeros. It was **weaker** in one part, since a brief failure could end in an error. Restored in `ba928cb6`. |
| `a_vote_that_the_mesh_has_gets_its_receipt_again_after_its_key_is_replaced`, and the test of `Surveys::allow` | A refusal is `recovering` until the batch is final. A silent member counts only if it has signed. | Each came with a first fix, and demanded its flaw. | As exact. |
| `a_validator_that_stays_never_says_handed_over` | Another scenario. | The first never reached its fix. | The same demand. |
| `a_batch_that_cannot_be_read_is_deleted_only_once_its_outline_has_come` | It reads the history back first. | [Damage now demands that](bugs/disks/damaged-disk-is-not-read-back.md). | The same assertion. |
| `each_folder_of_format_3_serves_what_it_did_after_its_upgrade_and_after_a_restart`, `an_upgraded_folder_has_the_new_label_and_the_archives_that_go_with_it`, `a_network_of_format_3_goes_on_and_honours_every_receipt`, and `stored` | Each of the three is now a pair of tests, `format_3` and `format_4`. The label is `validator 5`. | Outlines are a new file. | Stricter. |
| `nor_may_it_replace_a_key_with_a_new_one_and_revoke_that` | Now `nor_may_it_replace_a_key_with_a_new_one_and_take_that_away`. | [Replacing it again](bugs/registry/replaced-key-registers-again.md) did the same harm. | Stricter: its old case, and three more. |
| The outside checks *not_refused*, *kept_waiting*, *turned_away*, *slow_recovery*, and those of stale answers | 2 s for 3; 0.9 s, or 2.4 for a receipt, for 3; five epochs for six. They cover requests that state no wait, and servers that were not harmed. | They allowed [more than the documents](contradictions.md). | Stricter. |
| The part `rescue` of `tests/run` | It waits for the parts `meshes` and `checker`. | It [failed once beside them](bugs/tests/rescue-check-measures-its-neighbours.md). | Its own load, seed and limits are the same. **Weaker** in that a rescue is no longer timed on a starved machine, where receipts did come 70 ms late. |
| The benchmark, and the tests that run it | After a start that outlasts the open epochs, the load waits for their batches. | On slow links it measured a mesh that was still starting. | **Weaker:** it no longer meets [an open bug](bugs/load/epoch-opens-too-late.md). An expected failure now shows that. |
| `nor_can_links_that_all_slow_down_at_once`, `nor_does_it_cost_the_parcels_more_if_the_clients_will_queue` | No longer expected to fail. | They are fixed. | Stricter. |
| `patient_keys_that_fill_the_room_leave_half_the_window_to_clients_that_state_no_wait`, and its fixture | 278 are packed, not 298. The scripted peers' silence does not count as a slow link. | The window [widens less](bugs/load/queue-lengthens-the-flight.md). | As exact, and still half. |
| `a_rival_history_that_follows_a_damaged_last_batch_is_recorded_and_mends_nothing` | The rival's next batch must be refused. | It demanded [the bug](bugs/rescues/log-anchors-another-history.md). | Stricter. |
| `a_rescue_waits_until_more_than_f_others_have_copied_the_branch_of_a_forked_lane`, `a_collector_cannot_skip_the_check_of_copies_by_posting_the_rescue_itself` | The first also posts the rescue to the log, as the second does. | [The log now judges that too](bugs/rescues/collector-skips-the-rest.md). | Stricter, and the same. |
| `a_rescue_that_leaves_only_some_with_the_last_entries_does_not_split…`, `so_does_a_validator_to_the_others_and_to_an_observer` | The log loses the entries that a signer left with it. | [That copy](bugs/rescues/late-signer-lets-votes-be-listed-twice.md) prevents the loss that they need. | The same assertions. |
| The simulator's rescues | One in a storm is no longer excused its signers' receipts. Signers copy each other's deposits then, and in half of the calm runs. The watch sees those copies. | The excuse was wider than the documents'. | Stricter in a storm. In the calm, half as many seeds rely on one disk. |
| The simulator's watch, the audit, and `a_validator_may_deny_a_batch_that_it_reported_only_if_it_lost_its_disk` | A lost disk excuses a denial only until it is refilled, and a rollback only if no peer showed it. | The same. | Stricter. |
| `a_vote_that_expired_while_the_fleet_was_down_is_reported_once`, `a_vote_that_counted_unheard_gets_its_receipt_after_the_late_window` | The first one's servers prove the vote absent. They share a fixture. | It relied on [the bug](bugs/clients/fate-unproved-is-too-late.md). | The same assertions. `fates.rs` has the unproved case. |
| `a_new_disk_is_ready_only_once_it_has_the_attestations_of_a_retired_key`, `the_status_does_not_pass_while_one_absent_disk_has_the_only_entries`, and the test of the alerts | They demand `recovering` where `voting` did, and the alert's new words. | `voting` [hid the last copy](bugs/history/voting-with-no-holder.md). | Stricter. |
| `a_request_on_a_connection_that_a_firewall_has_forgotten_is_answered_on_a_new_one`, `the_file_of_authorities_counts_as_it_is_now_however_it_was_saved`, `a_read_that_fails_at_a_start_cuts_nothing_off`, `once_clients_know_that_the_links_are_slow_every_timely_vote_is_counted`, `a_vote_at_a_silent_validator_joins_a_long_queue_elsewhere…`, and the relay's tests of a rate limit and of its last bid | A shared function, or one more argument. | New tests use them. | The same assertions. |
| `and_one_that_mends_a_release_whose_upgrade_waits_for_an_absent_member` | It also demands that the plan outlasts a patch. | [That ended the plan](bugs/operating/new-disk-settles-alone.md). | Stricter. |
| `rescued_disks_are_recovering_until_they_have_copied_the_only_entries` | The machines start with the rescue known. | They had no way to hear of it. | Only the set-up. |
| The checker's `a_quorum_is_busy_only_in_an_overload` and `rooms_fill_only_in_an_overload` | One busy second fails the first again, not two. The second is back. | Both had been eased with the waiting room. | Stricter. |
| The window's tests, such as `a_late_wave_is_taken_whole_in_every_epoch_but_an_overload_is_shed_to_the_end` and `a_rush_at_every_cutoff_is_taken_whole_even_after_an_overload` | Their clock moves, but for `that_room_is_soon_made_if_the_delay_begins_later_and_is_gone_once_it_ends`. | The gate's did. | Stricter. That one has a twin with a clock, which shows [an open bug](bugs/load/overload-queues-at-the-cutoff.md). |
| `a_lane_that_falls_quiet_near_the_cutoff_still_shows_the_certificates…`, `no_parcel_near_the_cutoff_is_more_than_peers_accept_while_a_liar_denies_having_it` | The scripted peer has its own copy of the lane, and hears lone certificates. | [Real ones do](bugs/load/quiet-lane-without-quota.md). | The same assertions. |
| `twenty_five_resume_in_time_although_each_liars_digest_listed_new_forks` | No longer ignored. | It passes. | Stricter. |
| `signers_whose_key_folders_are_older_than_the_log_must_give_up_what_they_cannot_know`, `a_read_with_a_wrong_url_or_another_networks_genesis_exits_with_1` | More assertions. | They cover a new fix too. | Stricter. |
| Python's `test_a_liars_words_cannot_steer_a_terminal_or_fill_a_log`, and TypeScript's "one server's unfinished replies share a budget…" | The first asks again, for 4 s and 16 s, if it read no reply in 1 s. The second has 120 s for 10. | Both ran out of time in a whole run. Nobody reproduced that. | **Longer limits,** on a time that is not promised. As strict about the replies: every error is checked, and the first 12 must be `busy`. |
| `an_epoch_is_too_early_only_if_the_newest_batch_agrees_with_the_clock` | A vote must be signed while batches lag. The case of two epochs ahead became `a_vote_two_epochs_ahead_of_a_true_clock_is_too_early`, an expected failure. | Refusing that one [lost good votes](bugs/clients/early-vote-bars-its-epoch.md). | No case is lost, and two are added. The bug is listed as open. |
| `it_decides_again_after_a_slow_check_and_does_not_repeat_that`, `epochs_resume_in_time_after_full_lanes_however_many_parcels_a_lead_may_have`, `key_folders_that_remember_nothing_cannot_vouch_for_an_empty_log` | Expected to fail. | Each came with a fix that was taken back. | The same demands. The bugs are listed as open. |
| The tests in `contracts/test/relay.test.js` | Their relays reach back to the first batch, and the longest runs last. | Their mesh [outlived the default `--catch-up`](bugs/tests/relay-tests-outlive-the-catch-up.md). | The old ones were wrong. The same assertions and deadlines. |
| `pieces_cannot_pile_up_behind_one_gap_or_many_although_a_little_is_read`, `a_sender_that_keeps_a_slow_readers_window_full_is_admitted` | Both are renamed. The first also refuses pieces in order. The second has no losses, and no pieces of 30 bytes. | Sparing pieces in order [let a liar take 300 MB](bugs/bounds/liars-link-pins-gigabytes.md). | The first is stricter. The second is **weaker:** a slow reader of very many small messages now loses its link, which is that fix's cost. |
| Other fixtures and callers | New fields, arguments and `await`s. | Signatures changed. | Mechanical. |

Other fixes were taken back, with their own tests, and the older tests restored. One had [dropped a promise](bugs/history/one-stranger-holds-validators-at-voting.md), and deleted
`no_entries_are_given_up_for_as_long_as_offers_are_crowded_out`. One had [changed an exit status](bugs/registry/applied-before-anchored.md), and one
[lost old entries](bugs/handovers/absentee-blocks-the-erasure.md).

## The testers' scripts

Those in `tests/known` were compared with the scripts that first showed each bug. No verdict's condition changed.
They run under `eatmydata` unless their row has `syncs`, and `mypy` passes over them.

| script | change | why | checked by: a review |
|---|---|---|---|
| `collector-skips-the-check-of-copies`, `ts-follow-hangs-on-large-batch` | Epochs of 6 s. | The set-up must fit in one on a busy machine. | The same trigger. |
| Five scripts of upgrades | The switch is six epochs ahead, not three or four. | The same. | The same trigger. |
| `fork-while-opening-locks-store`, `full-disk-hangs-outcomes`, `last-endorsement-stays-home`, `broken-chain-replaces-good-one`, `relay-tip-frozen-at-cap` | Longer waits in the set-up. | The fault must not come too soon. | As strict. |
| `relay-skips-after-reorg` | The slow node lags for 5 s, not 1. | The relay must meet it. | Stricter. |
| `relay-blocked-by-old-gaps` | The relay has 60 s to catch up, not 230. | Time. | Stricter for a fixed relay. |
| `relay-tips-its-whole-cap` | Replaced by a test in `contracts/test/relay.test.js`. | It is fixed. | Stricter: CI runs it, and allows 13 gwei for 40. |
| `unreadable-sector-stops-the-start` | Replaced by `disks/sectors.rs`. | Its cases are fixed. | Stricter. What is left has an expected failure. |
| `authority-file-is-misread` | One more case. | [A new bug](bugs/operating/empty-cert-file-hides-dir.md). | Stricter. |
| `new-disk-settles-alone` | Replaced by `one_whose_disk_is_replaced_during_an_upgrade_can_still_go_back_with_the_rest`. | It is fixed. | Stricter: CI runs it. |
| The four `relay-…` scripts in JavaScript, and the rigs in Python | They share their set-up and their verdict. | Each had a copy. | The same waits and limits. |

Two scripts could no longer reach their verdicts, and were rerun from adapted copies. `rescue-with-old-key-folders-is-silent` now demands the refusal, and then
consents, which is stricter. `join-says-expired-then-applied` changes a limit, since validators now hold its handover back. It judges the same answer, but a member's, and no longer a newcomer's.
A copy of `new-disk-settles-alone` allows 8 epochs for 4. The original still fails, since a lost disk may take five to recover, so its limit was wrong. But 8 is **weaker** than that promise, and in one run the validator did not yet vote after five.

## The promises

The same review found no promise dropped or narrowed in [promises.md](../docs/promises.md). One of its limits, beyond f faults, is now stated more widely:
[restored machines](bugs/disks/restored-quorum-signs-again.md) can make second batches in any era. That stays an open bug. These statements in the guides gave way to a fix:

| what the guides said | now |
|---|---|
| `keep_epochs` keeps up to an eighth more. | Or [1,024 epochs after an outage](bugs/history/short-keep-slows-resuming.md), and [every header with its results](keeping.md). |
| A retired share is erased within about a day. | Only once [a quorum holds its attestations](keeping.md). |
| Without a quorum, votes are refused after 1.5 s. | [Up to 6 s later](bugs/freshness/slow-syncs-pass-for-no-quorum.md) if hung disks are the cause. |
| `--allow-benching` goes on regardless. | The validators [wait for a quorum](bugs/handovers/stranger-submits-held-back-handover.md) of the next committee. |
| A new disk says `recovering` while a silent peer may hold a scarce batch. | [For 15 s](bugs/history/new-disk-unready-while-a-peer-is-down.md), and again if that peer returns with one. |
| The first batch with a new program completes an upgrade. | [Three batches with every validator](reversible-upgrades.md#cost) do. Until then, a repair can take an epoch longer. |
| After a rescue, those who lost their disks are `voting` at once. | They vote at once, but [say `recovering`](bugs/rescues/readyz-hides-the-last-copy.md) while the history is scarce. |
| A TypeScript read tries for 30 s. | [Up to five times that](bugs/clients/ts-hedging-floods-slow-link.md) while a long reply keeps arriving. |
