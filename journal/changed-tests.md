# Tests that changed with their fixes

When a test fails, we fix the system. A test may change only if it was wrong, and its successor must be as strict.
Each change since `30db6329` was checked by a reviewer who did not write the change. That reviewer is a model. It compared the code, and ran an old test only where a row says so.

## Tests

| test | change | why | checked by a reviewer who did not write the change |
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
| The outside scenes `handover-newcomers-down-*` | They demand no handover while the newcomers are down, and kill them again after it. | They demanded that same bug. | The old ones were wrong, but their successors were **weaker:** no newcomer missed the handover. Restored as `handover-newcomers-down-*-throughout`, where stand-ins give the dead newcomers' statuses. |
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
| The part `rescue` of `tests/run` | It waits for the parts `meshes` and `checker`. | It [failed once beside them](bugs/tests/rescue-check-measures-its-neighbours.md). | Its own load, seed and limits are the same. That move was **weaker,** since a rescue is no longer timed on a starved machine, where receipts did come 70 ms late. `cb542e48` has since made receipts resume sooner, but not enough: on a starved machine the unchanged check [still fails](bugs/tests/rescue-check-measures-its-neighbours.md#on-a-starved-machine-again). So this is **not restored.** |
| The benchmark, and the tests that run it | None any more. For a while, the load waited for a slow start's batches. | On slow links it measured a mesh that was still starting. | That wait was **weaker,** since it hid [an open bug](bugs/load/epoch-opens-too-late.md). `04665b97` took it out. |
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
| Python's `test_a_liars_words_cannot_steer_a_terminal_or_fill_a_log`, and TypeScript's "one server's unfinished replies share a budget…" | If the first read no reply in its 1 s, it asks once more while every timer stands still. The second has 120 s for 10, and a twin with no socket and no timer. | Both [timed the machine](bugs/clients/two-tests-timed-the-machine.md). | As strict about the replies, and a client that waits for a timer fails again, which longer limits alone had excused. One that only computes slowly has more time than it had, and no such time is promised. |
| `an_epoch_is_too_early_only_if_the_newest_batch_agrees_with_the_clock` | A vote must be signed while batches lag. The case of two epochs ahead became `a_vote_two_epochs_ahead_of_a_true_clock_is_too_early`, an expected failure. | Refusing that one [lost good votes](bugs/clients/early-vote-bars-its-epoch.md). | No case is lost, and two are added. The bug is listed as open. |
| `it_decides_again_after_a_slow_check_and_does_not_repeat_that`, `epochs_resume_in_time_after_full_lanes_however_many_parcels_a_lead_may_have` | Expected to fail. | Each came with a fix that was taken back. | The same demands. The bugs are listed as open. |
| The tests in `contracts/test/relay.test.js` | Their relays reach back to the first batch, and the longest runs last. | Their mesh [outlived the default `--catch-up`](bugs/tests/relay-tests-outlive-the-catch-up.md). | The old ones were wrong. The same assertions and deadlines. |
| `pieces_cannot_pile_up_behind_one_gap_or_many_although_a_little_is_read`, `a_sender_that_keeps_a_slow_readers_window_full_is_admitted` | Both are renamed. The first also refuses pieces in order. The second has no losses, and no pieces of 30 bytes. | Sparing pieces in order [let a liar take 300 MB](bugs/bounds/liars-link-pins-gigabytes.md). | The first is stricter. The second is **weaker:** a slow reader of very many small messages now loses its link, which is that fix's cost. |
| `key_folders_that_remember_nothing_cannot_vouch_for_an_empty_log` | No longer expected to fail. It also deletes `started`, starts on the empty disks, and does not wait for a listing. | [It is fixed](bugs/rescues/blank-key-folders-vouch-for-an-empty-log.md), and the ceremony's backup has no such file. | Stricter. A twin keeps the file. |
| `a_request_leaves_the_room_at_the_first_beat_after_its_wait`, `a_request_that_states_no_wait_leaves_the_room_when_the_default_is_over`, and the outside check *kept_waiting* | The first is no longer expected to fail. The second allows 40 ms past the wait, and the check 160 ms and the transit. | They allowed or demanded [400 ms more](bugs/load/wait-is-overrun.md). | Stricter. |
| `a_vote_that_the_lane_has_no_room_for_is_refused_soon_after_its_wait_or_its_cutoff` | Each refusal must come within 40 ms. That at the cutoff is now `lane_full`, since no later epoch is open. | The same. | Stricter about the times. It was **weaker** while it took any reason. `413b2ddc` made it exact again. |
| `a_batch_is_computed_again_from_its_parcels_and_one_that_it_left_out`, `a_bad_sector_in_the_index_stops_no_start` | Both were expected to fail. Their cases must now pass, and the expected failures have 20 such parcels, and a sector among the handovers. | Both bugs are partly fixed. | Stricter. |
| `a_share_that_its_validator_cannot_read_is_named…`, `shares_that_root_writes_take_validators…` | The first demands status 1 of `amend show`, not 0. The second waits for 0. | They demanded [the bug](bugs/handovers/show-passes-what-submit-refuses.md). | The old ones were wrong. As exact. |
| `nor_for_one_that_a_running_validator_proves_to_have_happened` | The witness cannot reach the log, which must still lack the rescue at the end. | It [raced that witness](bugs/tests/test-races-a-validator-that-refills-the-log.md). | The old one failed on a right refusal. Stricter. |
| Three tests of rescues in `disks/rewinds.rs` | They stop the others only once the survivor has every batch. | They [assumed that](bugs/tests/tests-assume-who-was-furthest.md). | The old set-up was wrong. The same assertions. Only the set-up is repeated, before any verdict. |
| `signers_pool_the_parcels_of_an_anchored_batch…` | It begins after epoch 2, and the key folders remember what their disks keep. | It [passed only in the first epochs](bugs/tests/test-passes-only-in-the-first-epochs.md). | The old set-up was wrong. The same assertions. |
| `assert_fetching_makes_no_witness`, `one_validator_refills_a_wiped_anchor_log_although_no_new_batch_comes` | The first runs the restored validators one at a time. The second saves the handovers before it stops the others. | [A quorum could vote](bugs/tests/test-lets-restored-validators-vote.md), and [a lone validator rightly refuses](bugs/tests/test-asks-a-validator-that-is-alone.md). | The old set-ups were wrong. The same assertions. |
| `in_need_of_a_rescue`, in `disks/sectors.rs` | It waits for batch 3. | It could [damage the log's only batch](bugs/tests/test-damages-the-only-batch.md). | The same assertions. No test has that other case, in which the log still does not start. |
| `a_new_disk_that_reaches_no_copy_of_the_outlines…`, `with_every_disk_lost_a_rescue_gives_up_old_entries_only_when_told_to` | They judge the first state that is not `behind`. | [One slow sync](bugs/tests/tests-read-a-passing-state.md) makes a validator that. | As strict: a wrong state fails at once, and a lasting `behind` at the deadline. |
| `Rig::listing` | It waits until each running validator has the anchored batches, where it slept for an epoch. | [A sleep is a race](bugs/tests/test-asks-before-the-batch-has-spread.md). | As strict: `pending` still fails then. |
| `a_long_list_is_cut_into_requests_only_between_bundles`, `an_epoch_whose_batch_was_out_of_reach_is_tidied_after_the_outage` | The first one's clock stands still. The second gets its receipt beforehand. | Both [failed on a starved machine](bugs/clients/two-tests-timed-the-machine.md). The causes were found by reading. | The same assertions. |
| `get_receipt`, in the fleet's tests | It tries again on `Undecided`. | That is [the new error](bugs/clients/cut-off-fleet-fails-a-counted-vote.md) for an unanswered vote. | Only the set-up. It also covers a refusal, but still ends only with a receipt. |
| The simulator's watch of recoveries | A validator whose loss had gone unnoticed counts as forgetful once it says `recovering`. | It [blamed a right recovery](bugs/tests/watch-misses-a-late-recovery.md). | The old one was wrong. Only a validator that really lost something is excused, until it next votes. |
| The planted bug of a rescue's late wait | It is planted in another line. | That code changed. | The same fault. Its author saw the same tests catch it. |
| The outside scene `followers` | Its last 800 followers come one at a time. | It [flagged a cut that D93 allows](bugs/tests/followers-race-for-the-last-places.md). | The old one was wrong. The check is the same, but it was **weaker** while no scene had a few addresses racing for the last places. Restored as `followers-racing`, where an address may lose only its lead. |
| `a_cached_header_is_noticed_after_any_other_fields` | Two more kinds of field. | [They were misread](bugs/bounds/pollers-age.md). | Stricter. |
| `a_read_with_a_wrong_url_or_another_networks_genesis_exits_with_1` | It waits until every server has a batch. | [One with none](bugs/tests/test-asks-a-server-with-no-batch.md) answers alike in every network. | The old set-up was wrong. The same assertions. |
| `no_command_prints_a_password_even_one_in_the_wrong_place`, `an_observer_serves_a_leavers_folder…`, `more_than_f_validators_are_not_moved…`, `test_only_a_run_that_fails_leaves_the_reports…` | More cases. The second's leaver first gets a batch of its successors. | They cover a later fix too. | Stricter. |
| `a_receipt_that_was_found_in_the_background_is_reported_after_tidying_and_pruning` | No longer expected to fail. | [It is fixed](bugs/clients/settled-receipt-is-tidied-unreported.md). | Stricter. |
| Other fixtures and callers | New fields, arguments and `await`s, shared set-ups, and logs on a failure. | Signatures changed, or new tests use them. | Mechanical. |

Other fixes were taken back, with their own tests, and the older tests restored. One had [dropped a promise](bugs/history/one-stranger-holds-validators-at-voting.md), and deleted
`no_entries_are_given_up_for_as_long_as_offers_are_crowded_out`. One had [changed an exit status](bugs/registry/applied-before-anchored.md), and one
[lost old entries](bugs/handovers/absentee-blocks-the-erasure.md).

## The testers' scripts

Those in `tests/known` were compared with the scripts that first showed each bug. No verdict's condition changed.
They run under `eatmydata` unless their row has `syncs`, and `mypy` passes over them.

| script | change | why | checked by a reviewer who did not write the change |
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
| The four `relay-…` scripts, the two of a liar's link, the two `passing-read-errors-…`, and the rigs in Python | They share their set-up and their verdict. | Each had a copy. | The same waits and limits. |
| `longer-cut-still-fails-a-counted-vote`, `counted-vote-fails-without-a-quorum`, `old-rescue-keeps-a-new-disk-voting`, `quiet-fleet-is-still-late-by-name` | They must now pass. | They are fixed. | Stricter. |
| `tidying-fails-an-unreported-vote` | Its first run ends by an exception. | A planned close now [drops unread reports](bugs/clients/unwaited-votes-fill-the-store.md), which would leave nothing to judge. | The same trigger and verdict. |
| `pollers-still-age`, `bad-sector-blocks-a-rescue`, `status-fails-after-a-restart-without-the-log` | Replaced by tests in `hidden_costs.rs`, `disks/sectors.rs` and `disks/unwanted.rs`. | They are fixed. | Stricter, since those must pass. The three old scripts were also run at `4e85bc73`, and passed. |

Two scripts could no longer reach their verdicts, and were rerun from adapted copies. `rescue-with-old-key-folders-is-silent` now demands the refusal, and then
consents, which is stricter. `join-says-expired-then-applied` changes a limit, since validators now hold its handover back. It judges the same answer, but a member's, and no longer a newcomer's.
A copy of `new-disk-settles-alone` allows 8 epochs for 4. The original still fails, since a lost disk may take five to recover, so its limit was wrong. But 8 is **weaker** than that promise, and in one run the validator did not yet vote after five.

## The promises

The same review found no promise dropped or narrowed in [promises.md](../docs/promises.md). Where we fall short, it names an open bug and makes no exception.
These statements in the guides gave way to a fix:

| what the guides said | now |
|---|---|
| `keep_epochs` keeps up to an eighth more. | Or [1,024 epochs after an outage](bugs/history/short-keep-slows-resuming.md), and [every header with its results](keeping.md). |
| A retired share is erased within about a day. | Only once [a quorum holds its attestations](keeping.md). |
| Without a quorum, votes are refused after 1.5 s. | [Up to 6 s later](bugs/freshness/slow-syncs-pass-for-no-quorum.md) if hung disks are the cause. |
| `--allow-benching` goes on regardless. | The validators [wait for a quorum](bugs/handovers/stranger-submits-held-back-handover.md) of the next committee. |
| A new disk says `recovering` while a silent peer may hold a scarce batch. | [For 15 s](bugs/history/new-disk-unready-while-a-peer-is-down.md), and again if that peer returns with one. |
| The first batch with a new program completes an upgrade. | [Three batches with every validator](reversible-upgrades.md#cost) do. Until then, a repair can take an epoch longer. |
| After a rescue, those who lost their disks are `voting` at once. | They vote at once, but [say `recovering`](bugs/rescues/readyz-hides-the-last-copy.md) while the history is scarce. |
| A rescued mesh waits at least 3 s for what absent disks kept. | [2 s](bugs/tests/rescue-check-measures-its-neighbours.md), if nobody in touch can add to it. It still waits for a whole epoch. |
| After the late window you get `too_late`, even if a batch lists your vote (P80). | A repeat may still get a true receipt. The old sentence was wrong when it was written: `30db6329` already looked in its recent batches before it looked at the clock. A refusal there would only hide a receipt that the vote has earned. The scene `late-repeats` checks what remains. |
| A TypeScript read tries for 30 s. | [Up to five times that](bugs/clients/ts-hedging-floods-slow-link.md) while a long reply keeps arriving. |

## Since `20459948`

The reviewer is again a model that wrote none of these changes. It read them, and did not run the old tests.

| test | change and reason | the reviewer's verdict |
|---|---|---|
| Every test and script that voted with no time | It gives one, which is now demanded. | As strict. `a_hash_is_signed_for_the_epoch_in_which_it_was_given…` can now hardly fail, since the clock that it guarded is no longer read. |
| `a_slow_run_votes_in_its_blocks_epoch_…`, `a_file_that_comes_slowly_…` | They expect a refusal, or the block's epoch. They pinned the clock's default. | Stricter, and as exact. |
| `the_clock_chooses_no_epoch_…`, now `a_hash_that_cannot_be_recorded_is_not_signed` | It had demanded success with `--epoch`, which was the bug. | Stricter: it tries a fleet too. |
| `the_clock_is_read_before_the_file_is`, `nor_is_it_if_unmarked_keys_are_accepted` | Deleted with their features. `marked_keys.rs` expects the flag to fail. | Rightly deleted. |
| The registrar's unit tests | They mark each key, in place of that flag. | The same bounds. |
| `a_vote_counts_for_its_own_epoch…`, and an accepted line in `vote_lines.rs` | A repeated key gets no counts, and a line may not mix separators. | As exact. The old counts were the bug. |
| `test_a_liars_genesis_does_not_bloat_the_client` | It expects `Unavailable`, since an unreadable reply proves nothing. | The same bound on memory. |
| The expected failures for the Python name and the planted key | They are plain tests. | Stricter. |
| Those for restored machines and an empty log's roll call | They are plain tests, with a stamp that shows the copy, or a log that has lost its folders. | No case is lost: each old set-up stays as an expected failure. |
| `the_operators_word_is_not_taken_again…`, `nor_on_a_snapshot_from_before_it_was_given` | Moved to `words.rs`. | The second must now pass. |
| Tests that gave `--trust-folder`, founded a log or lost both its folders, and `tests/outside/stage.js` | They run `tidemark vouch`, or hand over `new-network`. Five failed without that. | The same assertions. `words.rs` shows that the log waits without it. |
| `a_switch_in_the_environment_takes_the_usual_words` | The log's deleted switch gave way to another. | As strict. |
| `but_never_in_a_sound_mesh_even_at_a_handover`, `a_server_is_reached_through_the_proxy…`, `a_vote_whose_batch_most_have_deleted…` | One more assertion or case each. | Stricter. |
| The label and the fingerprint of `validator 6`, in `stored` and `releases` | The format changed. | As exact. |
| `tests/outside/relay.js` | It dropped packets from unknown ports, where it threw. | **Weaker:** no call from a new port was exercised. Restored: it now carries such calls, under the same cuts. |
| The relay's `it refuses other code…` and `…a constructor that has stored a second key` | `--bytecode` replaces the deleted `--code-hash`. | As strict. The second has three more cases. |
| `the_log_keeps_only_the_true_entries…`, `quorum.rs`'s fixture, the audit's figures, the planner's tests, `submitters_that_send_often_are_given_sockets…` | New signatures, or another file. | Mechanical. |
| `and_also_if_that_disk_returns_after_its_window` | No longer expected to fail, since [receipts stay redeemable](redeeming.md). | Stricter. |
| The vectors `rescues` and `rescue_records` | They keep the old kind of rescue, and `redemptions` has the new. | The same bytes. |
| Late marks, fates and rights, in both checkers and the simulator | A claim that a reopened epoch could carry may be listed after its window, as late and once. | As strict, but for that rule. `receipt_not_honoured` still demands the deadline. |
| `a_rescue_keeps_the_final_batches_of_a_disk…`, `…_that_a_signer_holds_without_its_batch`, the salvage of 20 stray parcels, `orphan-is-lost-with-its-bundle` | No longer expected to fail, since [key folders hold batches](held-batches.md). The first two had tested the override. | Stricter. The cases with no copy left stay as expected failures. |
| The other tests of salvage with stray parcels, and of a batch that redeemed a vote | They pass a key folder's recipes. With one to three strays and no recipe, the old search succeeded, and for a while nothing did. | **Weaker,** so [the old set-up is back](bugs/rescues/entries-need-a-recipe.md) as a test of its own, which must pass. |
| Tests and scenes that want batches to be lost | They delete `.batches` with the data folder. | The same assertions. They would otherwise reach no replaced batch. |
| `still_files`, `an_old_share_is_erased…`, `assert_signed_entries_survive` | They pass over, delete or keep the `.batches` file. | The same lost state and assertions. |
| `signers_pool_the_parcels…` | It is split into helpers, and has two new twins. | A draft was **weaker,** since it needed a recipe and an order of signing. It has its old set-up again. |
| The simulator's drawn rescues | Half of them keep the key folders' copies, under stricter checks. | So only half as many seeds replace batches. |
| `runs_with_handovers_reach_the_rare_paths_too` | It failed once a new sync had shifted the seeds, since no run reached `Barred`. No rule was broken. It keeps its 150 runs, and adds 20 with forking liars. | Sound. Its demand is easier to meet, but `Barred` is still reached across handovers, and no longer by luck. |
| `hostile/unknowable.rs` | Four expected failures are plain tests. Their replaced batch is now the last, since [no other can be](readers-and-rescues.md). | Their old set-up stays as an expected failure, for the last resort. |
| The mock meshes in Rust, Python and TypeScript | They answer `/settlement`. | The same assertions. |
| `a_share_is_erased_only_once…`, `nor_does_one_that_has_caught_up…` | Wrong URLs no longer keep a validator from attestations, so they reach the same state another way. | As strict: each now asserts that state. |
| `a_hash_in_the_latest_batch_needs_nobodys_word` | None in the end. | A draft was **weaker,** with one validator alive. Restored. |
| The unit tests of the history and its attestations | They [moved](crates.md), and open their folder without the node's help. Two tests of the driver and `a_share_is_erased_only_once_it_is_finished` stayed in the node. That one's share is now arbitrary bytes, which the key folder only hashes. | Mechanical: 2,221 tests before and after, with the same assertions. |
| `tests/known/tidying-deletes-evidence.py` | Its premise is the verdict `redeemable`, where it was `broken`. Its check of the store is unchanged. | As strict. |
| `a_client_leaves_a_validator_that_is_silent_…` | Its batch is settled, or no client would believe it. | As strict. |
| Late marks and recounts, in the audit and both checkers | A batch may list all its own claims as late, with no results. A new check then demands [a cause](void-epochs.md). | As strict for every batch that is not wholly late. For one that is, trouble in the two epochs before it counts as a cause. |
| The audit's `outages.rs` | Its made-up outage has a void epoch, and one test expects one more violation. | Stricter. |
| `needless_busy`, in `tests/checker/doctor.py` | It doctors a receipt from a moment at which the check applies, where it took the first. | As strict. |
| `a_validator_says_that_its_lane_is_shut…` | Ballots are lost too, since its cut mesh could make batches through one validator. The assertions are the same. | As strict. The old set-up went against its own premise. |
| `one_liar_that_replays_to_every_desk_at_the_cutoff_does_not_set_the_pace` | It failed at 815 ms, against a limit of 800. Without the change, four seeds gave 783, 828, 864 and 803, so it had passed by its seed. It now tries all four with the same limit, and is an expected failure of [its open bug](bugs/load/replays-at-the-cutoff.md). | **Weaker, and not restored.** CI now notices a lag over 1,000 ms, and no longer one over 800. The first seed went from 783 to 815 ms, and fails before the others run. So it is not shown that void epochs cost nothing here. |
| `without_the_anchor_log_no_command_claims…` | It demanded a warning that is gone. It now demands that the batch has a successor. | As strict. |
| `a_receipt_that_cannot_be_redeemed_keeps_no_other_waiting` | The stuck receipt is posted once the validators run. | Stricter: it is now really there. |
| The two tests of a suspended mesh | The bug is fixed, so its expected failure must pass. | Stricter. |
| The labels in `stored`, `releases` and `roll_calls.rs`; `tests/installed`; the fuzzed mesh's start | The log's label rose, the client needs one more crate, and the sample batch had become void. | As exact. Two earlier formats are now opened. |
| `contracts/test/devnet.test.js` | Validators now attest their newest batch over their links. So the relay must have combined some batch's shares by itself, and no longer the last one's. | **Weaker:** it asked one validator, and in two runs of seven the others had attested every batch themselves. Restored: one more batch is anchored when the validators' links are gone. It must reach the contract, while all four say `not_attested`. |
| *wrong_fate* in `tests/outside/check.js` | `redeemable` is judged by when it was asked, and not by the run's end. | Sound. The old check went against the API's manual. The new one allows that fate only with its proof, for a vote that was listed after its window, and for 3 s after that listing was anchored. `/v1/outcomes` may always say it, as the manual allows. |
| `tests/outside/relay.js`, again | A stranger's socket ended a run only if it called for 10 s. | **Weaker,** since a few calls went unnoticed. That search has since been replaced. |
| The fleet in `disks/redeemed.rs` | Its client has not heard of the rescue. | Stricter. It must learn of the rescue, and then do all that it did before. |
| `a_folder_of_the_last_format…`, now `a_folder_of_an_earlier_format…` | It opens `anchor log 4` as well as 3. | Stricter, with the same assertions for each. |
| `disks/failing.rs` and `disks/last_entries.rs` | They read the write-ahead log in its short form too. | Mechanical. |
| `tests/outside/relay.js`, a third time | Each validator has a loopback address of its own, which names the caller. The search of `/proc` had fallen behind for good in a long outage. | Stricter: one packet from any other address ends the run at once. |
| The tests of the last agreed hash in an unsettled batch, in Rust and TypeScript | They demand that the older hash is not called confirmed. The outside scene `agreed` had caught that. | Stricter. |
| `scenarios/crowd.rs`, the meter's unit test, and the mocks that now refuse `/v1/statement` | An assertion moved to the harness, and fixtures gained a route. | The same assertions. Tests on those mocks now exercise the longer proofs, and `with_statements` the short ones. |
| About 25 tests that read or edit a parcel's submissions, and four planted bugs | A parcel is kept in columns. | Mechanical. The planted bugs are the same faults. |
| `only_certified_parcels_are_sorted_early…`, `whatever_was_sorted_beforehand…` | The first went with the presorter. The second is `however_the_parcels_were_numbered…`. | Rightly deleted; and as strict, with the same claims and oracle. |
| `what_many_submitters_say_is_stored_once` | It expects 20 stored snapshots, where it had 40. | Stricter. |
| `but_padded_requests_add_up…`, `requests_that_cache_nothing…`, `a_cached_header_is_noticed…`, `a_connection_that_keeps_making_requests…` | The server no longer parses headers to guess what they keep, and gives connections [fixed slots](serving.md). | The bound on memory is stricter, and no request may be lost. **Weaker, and not restored,** in one way: when memory is scarce, a client that caches no header is now asked to reconnect, and is closed if it ignores that. |
| `nor_does_one_that_always_has_a_request_open`, `submitters_connections_count_in_the_budget` | Expected failures that now pass. | Neither passes as it was written. The first reconnects when asked, and the second has a bound of its own, above the readers' budget. Both follow the reference as it now stands. |
| `a_mesh_that_is_busy_all_over…`, `in_a_lasting_overload…`, `after_a_survey…`, and two expected failures of the client's failover | The budget of retries and the survey gave way to [one rule](one-rule.md). | As strict or stricter. The survey's successor no longer shows that dead validators are left out, which only the survey did. |
| `a_long_outage_leaves_no_retries_waiting…` | After ten receipts, a new outage's first vote made exactly 10 asks. It now makes more than 9. | **Still weaker:** that clause now allows six rounds, or 54 asks. Only the budget gave 10, and it [lost the votes of a herd](one-handshake.md#the-weakened-tests). The rest is stricter, and the first clause has the same bound, where it had none. |
| TypeScript's tests of an overloaded and of a busy mesh | The first ten votes made 25 and 95 asks, and for a while 30 and up to 140. They now make 21 and up to 95. The next ten make one each. | [Restored](one-handshake.md#the-weakened-tests), and stricter from the second epoch. |
| `a_gateway_that_refuses_stalls_swaps…` | It failed once, since the audit was not told that a liar answers at that URL. | As strict: it now asks the validator behind the liar for every batch. |
| `a_fleet_of_one_key_deletes_a_receipt…` | An expected failure that now passes, with a mock that has statements. | Sound. Against servers that have none, the fleet still downloads the batch. |
| `one_liar_that_replays_to_every_desk…`, `nor_does_a_stranger_with_twenty_thousand_keys` | No longer expected to fail. | Restored, with the same 800 ms and four seeds; and stricter. |
| The tests of the waiting room and of leftovers | Admission is [one queue](../docs/overload.md). They read what was packed from the lane. | As strict. At an overloaded cutoff, exactly one window is still packed and one refused, but no longer all of one request. |
| The tests of the rate limit, the window and the forecast | They moved. Three went with the loans that they described, and have successors. | The rate limit's have the same names and assertions, but its bound on memory is now shown through a real server. Of the others the reviewer read only their author's account. |
| Python's `test_a_liars_outcomes_do_not_freeze_the_client` | Its mock refuses a statement, so that the client comes to the lie. | As strict, and it has a twin for statements. |
| The fingerprints in `stored`; Python's `forge.py` | The limits can now state a time to compute. Neither label has been released. The forger leaves that field out, as the encoding does when it is 0. | As exact. A fingerprint may change under a label that no release has, and limits with no time to compute keep their bytes. The forger would sign wrongly for a network that has one, which would fail a test and not pass it. So no Python test forges for such a network. |
| The replaying liar's four seeds; the relay's test of an empty account; the tests of a summary; `the_time_to_compute_cannot_be_amended` | The seeds run side by side. The relay's test also reads its metrics. The last three were new, and failed on their own mistakes: a wrong number for a key, a missing `--epoch`, and a running log's writes. | The relay's test is stricter: both old assertions stay, and three are new. The summary's tests were mended before their first commit, so only their present form could be read. That demands refusals and exact counts. The last one compared the whole folder before and after, and now demands only that no draft was written. That is **weaker,** but the first form could not pass beside a running log. |
| `votes_that_were_refused_in_an_outage_are_counted…` | It was new. It went from 7 validators to 25, whose clients give up. It demands 99% and 36 copies, where it had all and 12. | It now shows that the validators count the votes, and not the clients' retries. **Weaker** in its share, and the old set-up is gone. |
| `an_overload_is_counted_to_capacity_and_ends_when_it_ends` | A new expected failure. | It expects a message that none of its own assertions gives, so those have yet to be reached. |
| `one_liar_that_replays_to_every_desk…`, again | Its four seeds run side by side. | The same seeds and limits. |
| `a_request_on_a_new_connection_does_not_hold_its_loan_through_a_long_queue` | Deleted. A deposit is now repaid once the signature is checked, so a new connection's wait need not be cut short. | Rightly deleted, since it demanded that cut. `a_vote_is_reported_as_useful_before_it_queues…` shows the early report, and `new_connections_do_not_wait_for_the_receipts…` what a repayment frees. No one test joins the two through the driver. |
| `only_a_first_receipt_is_useful_and_only_the_clients_own_faults_are_waste` | Deleted with the table of recent receipts. | As strict. `only_the_clients_own_faults_are_waste` has its four codes and one more, and reads the balance itself. Its first half is in `only_what_is_genuine_new_and_within_its_quota_is_reported…`, where a repeat earns nothing. |
| *ready_too_soon* in `tests/outside/check.js` | It asks `/readyz`, and then for a batch. Twice we killed a validator between the two, and its gateway rightly said `recovering`. That is now allowed, and only then. | As strict. Another model read this change and the next two, since the reviewer made them. |
| The scenes `disk-full-all-*` | Their set-up copies every folder at once, and a mesh of copies now waits for `vouch --moved`. They give that word, as the guide says. No fault, limit or check changed. | As strict. |
| The doctor's lie *kept_waiting*, and the scene `release` | The lie delays one of the crowd's requests, and no longer one that may lie outside the crush. The scene excuses `81a23fb` as before, and `20459948` nothing. | As strict. |
| `a_receipt_is_verified_with_the_anchor_log_down_and_a_failed_submit_says_why` | It demanded that `verify --wait` answers while the log is down, [against that command's help](bugs/clients/verify-wait-skips-the-log.md). It now demands the same answer of `submit --wait` and of `verify`. | The old one pinned the bug. The same words are demanded, of two commands, and any status but 0 or 3 fails at once. |
| `a_validator_whose_disk_hangs_says_busy_in_time`, now `…_refuses_in_time` | A hung disk is no load, so the refusal is `recovering`. | As strict: the same deadline, and now the retry time too. So that the new code cannot hide an overload, the outside scenes `room-*` now forbid it in a crush. |
| `votes_that_are_refused_without_a_quorum_are_packed…` | It tells the desk of the outage, as the validator now does. | The same assertions. The simulator's `nor_when_a_long_one_ends…` shows that the validator does tell it. |
| The tests of forged and edited summaries, in three languages | A forgery carries its own correct hash. Python's expected failure must pass. | Stricter. Without that hash the forgery would be refused for the wrong reason. |
| `rounds_of_signals`, `poll_for_long` | Their requests carry a header for the cache, since no other is charged any more. | The same assertions. `a_connection_that_keeps_making_requests…` is back from `20459948`, so the row above that calls it weaker no longer holds. |
| `a_backlog_slows_handshakes_and_never_stops_them`, `clients_that_have_left_take_none…` | The first handshake no longer waits, so *n* take *n* − 1 gaps. | As exact, and the same rate. |
| `no_cache_may_keep_a_reply…`, `requests_for_nobody_for_too_many_or_far_ahead…` | One more assertion each. | Stricter. The second pins the false `not_final` that the scene `far-behind` found. |
| `a_fleet_waits_for_a_fate_through_an_outage_of_every_server` | It was new. Its outage began so early that the epoch was void, and now begins at 40%. | The first form went against D105. It still demands `backed`. |
| `a_storm_of_handshakes_ends_by_itself`, and the failover's model | The model says when each handshake ends, which the client now goes by. | The same limits. That test's queue lies before the handshake, as its comment always said. |
| `a_long_outage_gets_one_round_of_each_vote…` | A first vote makes 54 asks at most. | Stricter than it had become. It is still **weaker** than the 10 of `20459948`. |
| TypeScript's tests of an overloaded and of a busy mesh, again | The first ten votes make 21 asks and up to 95. | Restored: `20459948` had 25 and 95. |
| `the_newest_caller_goes_first` | It was new, and went with that order. So did its first successor. | Rightly deleted. `callers_go_in_order_unless_the_oldest_has_waited_long…` pins the order that stayed. |
| `only_the_peers_that_complete_a_quorum_have_no_time_to_spare` | Every round trip is 100 ms longer, since a lane with near peers now always spares a little. | The same expected values. The near case changed on purpose, and `a_lane_that_may_rest_lets_even_the_peers…` pins it. |
| `votes_that_were_refused_in_an_outage_are_counted…`, `an_overload_is_counted_to_capacity_and_ends_when_it_ends` | The first demands every vote again, and the second must pass. | Restored, and stricter. |
| `a_server_that_gives_no_summary_is_named_as_such` | Its command runs in a folder of its own, since a running log wrote in the one that it compared. | The same assertions. |
| `a_mesh_that_goes_back_to_its_backups_makes_no_rival_and_can_be_rescued` | It kills the validators once their key folders record the batch, and no longer once they serve it. It failed once, when a kill fell between the two. A record must follow the archive's sync, or a power cut would pass for a lost disk, so that moment exists in `20459948` too. | It now asks all four validators, where it asked one. Its new twin, `so_can_one_in_which_a_key_folder_has_recorded_no_batch…`, plays the failed case every time: that validator stays `starting`, no rival is made, and the rescue keeps every batch. The reviewer read it and agrees: the two are stricter about all that is promised. They no longer demand the word `recovering` of a validator that has no record by which to know, and no promise does either, with all four disks rolled back. |
| `a_patient_request_that_the_quicker_line_turns_out_queues_again…` | Deleted with the function that tried two lines in turn. | Rightly deleted, since a vote now queues once. It has no unit test as a successor. The scenes `room` and `room-light` check that a stated wait is kept. |
| `as_many_submitters_as_may_connect_can_all_wait_for_their_outcomes` | It became `…_behind_a_proxy`. | Stricter: each request has 4 kB of headers and holds 12 kB, where it had 0.9 and 5. |

## Since `428e5a6f`

The reviewer read the old and the new form of every test, checker rule and scene that changed, and ran none. Changes that only add a field or follow a new signature are left out.

### Counting

| test | change | verdict |
|---|---|---|
| `an_epoch_has_results_only_if_it_took_votes_for_a_quarter_of_its_length`, `a_power_cut_makes_nobody_forget…`, `the_time_after_a_cut_in_one_direction_is_no_attendance` | Replaced by `an_outage_at_any_second_lets_no_early_vote_decide_and_calls_none_late`. | The old ones demanded [two bugs](bugs/counting/README.md). Stricter: five faults, which include theirs, at ten moments and of two lengths. |
| `an_epochs_attendance_is_written_before_its_first_parcel` | Deleted. | Rightly, since nothing writes that record. |
| `the_time_that_a_suspended_mesh_takes_to_set_its_clock…` | The vote is counted and its result withheld, where it was late. | As strict. |
| `nobody_says_that_it_missed_an_epoch_until_a_quorum_cannot_go_back`, `validators_whose_upgrade_can_be_taken_back_void_no_epoch` | An outage's epoch is now void on trial. | They demanded [a bug](bugs/counting/liar-keeps-the-old-rule.md). Stricter, though the second no longer has a liar. |
| `f_validators_that_stay_on_trial…`, `epochs_can_be_void_from_the_moment…` | They demand a withheld result, in place of a late vote. | As strict. |
| `a_restart_does_not_bring_back_the_earlier_rules` | Now `a_liar_in_a_bare_quorum_cannot_keep_the_earlier_rules_even_across_a_restart`. The validator on trial completes its upgrade before the batch. | As strict about the rule. It no longer shows a batch while that validator stays on trial, which [the design gives up](troubled-epochs.md#the-switch). |
| `votes_that_were_taken_before_an_upgrade_was_complete_count_after_a_power_cut` | The vote is counted, and its result withheld. | Its first successor was **weaker,** with no completion and no power cut. Restored. |
| `with_a_mere_quorum_it_stays_for_good…`, `batches_keep_it_although_its_quorum_falters_at_each` | The trial ends after 50 epochs. | They demanded the endless trial. As exact. |
| `a_liar_that_backdates_votes_decides_no_epoch_of_an_outage_and_voids_no_other` | Split in two. A third of its 40 seeds now pause. | As strict, and the second half plays every attack. The four new attacks shift the liars of all drawn seeds. |
| The planted bug for `a_rescue_gives_no_result…` | Deleted with the code that it changed. | That was **weaker.** Restored as "an epoch that a rescue reopens is calm". |
| `the_network_goes_on_and_honours_every_receipt`, `a_fleet_waits_for_a_fate_through_an_outage_of_every_server` | A lone vote in an epoch that an outage cut short is withheld, and not `backed`. | They demanded [a bug](bugs/counting/early-vote-decides.md). As exact. |
| `groups_are_plain_until_the_label_is_raised…`, `a_folder_that_may_go_back_to_an_earlier_format_gets_no_index` | They write the old forms themselves, and read them. | As strict about reading. The writers are gone, and `428e5a6f` reads the new forms. |
| `but_not_if_a_liar_may_have_backdated_it`, and *overdue_counted* in all three checkers | Among liars an overdue vote may be listed, but its project must get no hash. | Stricter. Liars used to excuse everything. |
| *wrong_late_mark*, `audit --other-traffic`, `on_time` | A void epoch fails in a new network, a stranger is not excused, and a late entry is not on time. | Stricter. |
| *result_without_quorum* | It looks for a hash, since a withheld result has a row. | As strict. For a while it allowed hashes if most keys had voted, which hid [a bug](bugs/counting/early-votes-pass-for-a-sample.md). |
| *void_without_cause*, now *withheld_without_cause* | It judges by the epoch itself. A slow or refused request, or a late batch, excuses withholding unless a quorum was giving prompt receipts just then. | Its first form let any one slow request excuse an epoch. It is still **weaker** than the old rule, which no overload excused, but so is D106. It proves little where clients ask fewer than a quorum in each second. Python's doctor skips its lie about slow agreements if no such epoch looks healthy. |
| The same, in the simulator | Under tight limits, a validator's own sign of strain counts as such a request. | At first those runs were not judged at all, since seed 1369 failed. That exception is gone. |
| The same, after 9 of 16,000 seeds failed | A run with any fault or handover counts the violation, and does not fail. `thousands_of_seeds…` allows 24 such runs, and an expected failure pins the nine. | It was weaker, and [has been undone](bugs/counting/withheld-after-a-storm.md). |
| *outage_unnoticed*, in the audit | Until a new network's first receipt, only the last call is judged. | The check is new, and this followed the failure of seed 4440. It is the protocol's own rule for a first start, and no wider. |
| *minority_result*, in the audit | It is reported only if a vote is missing. | As strict: *wrong_result* reports the rest. |
| `those_who_keep_less_say_so…`, `an_observer_serves_the_past…`, `sending_again_gives_a_listed_receipt…` | A vote in the mesh's first epoch may be `no_consensus`, besides `backed` or `late`. | As strict in purpose, which is that a fate is served. `late` stood for a void first epoch. |
| `the_rust_clients_example_gets_a_receipt…` | It votes in the next epoch. | The same assertion. It no longer votes in the epoch in which the mesh starts. |

### Copies, key folders and upgrades

| test | change | verdict |
|---|---|---|
| `a_mesh_that_goes_back_to_its_backups…` and its twin, `a_network_that_is_restored_whole…`, `nor_if_the_log_has_been_down_since_their_backups` | The wait for the key folders is gone, all must say `recovering`, and the last must pass. | Restored, and stricter. |
| `a_moved_validator_needs_no_log_if_a_quorum_of_others_is_there`, `a_moved_validator_completes_a_bare_quorum_if_it_hears_the_log`, `every_validator_can_move_at_once_if_the_log_stays`, `moved_validators_resume_within_two_epochs_of_the_logs_return`, `a_validator_that_fell_behind_while_it_was_moved_completes_a_bare_quorum`, and the expected failure `a_moved_validator_completes_a_bare_quorum_without_the_log` | Deleted from `eras/copies.rs`. | Rightly: they demanded that a copy votes, which was [the bug](bugs/disks/restored-quorum-passes-for-intact.md). A move is now a restart, and is tested on real processes. |
| The other tests there, and `nor_does_it_together_with_an_old_data_folder` | They mark a copy as a start does. | The same assertions. |
| `a_network_that_is_moved_whole…` | It uses `tidemark move` with the log down, and tries five misuses. | Stricter. Its first form had lost the power cut after the move, which is back, with a bare quorum and no log. |
| `a_log_says_that_it_is_a_copy_until…`, `a_log_that_has_lost_both_folders…`, the scenes `disk-full-*` | `vouch --moved` is gone. | As strict. |
| `two_validators_that_once_started_without_their_disks…`, the scene `disks-found` | The disks are renamed away and back, and no longer copied. | As strict. They stand for a volume that was not mounted, and a copy is now a lost disk. |
| `a_mesh_that_has_made_rivals…`, `replay_a_rescue_that_was_called_off`, `assert_fetching_makes_no_witness`, `backups_that_are_restored_after_a_handover…` | They delete the stamps after restoring. | As strict. The stamps would otherwise hide the guards that these test. |
| `still_files`, in `operators/committee.rs` | It leaves out the stamp, which a running validator renews. | As strict. |
| `disks/failing.rs` | More syncs and writes fail in turn. | As strict: the stamps add those. |
| `a_copy_is_noticed_but_a_rename_or_a_new_mode_is_not` | Moved to `store/tests/store/stamp.rs`. | As strict. |
| `a_full_file_keeps_what_the_log_needs_first…` | Replaced by three, in which a full file holds all that it is given. | It demanded [the bug](bugs/rescues/full-key-folder-settles-batches.md). Stricter about what is held. The file may pass its bound by the batches on their way. |
| `history_is_scarce_while_a_keeper_is_not_ready…` | One keeper, or a silent validator, among pruners is scarce. | It demanded [the bug](bugs/operating/status-passes-with-one-copy.md). Stricter. |
| `beside_the_earlier_rule…`, `the_earlier_rule_never_gives_up…`, `nor_does_one_during_a_switch_to_a_release_with_long_turns`, half of `with_no_fault_all_adopt…` | Deleted. | Rightly: they played upgrades from `30db6329`, which are refused. |
| `without_a_quorum_it_goes_back…`, `liars_who_connect_in_the_new_format…`, `a_quorum_that_falters…` | They have short turns, and the last two switch in an odd epoch. | The same limits. A switch in an even epoch is not tested there. |
| The schedules in `upgrade/rule/schedules.rs` | They keep a draw that has no use, so that their seeds stay the same. | As strict. With other draws, 5 of 12,000 schedules took about seven epochs where six are allowed. That is [an open bug](bugs/operating/reunion-takes-a-seventh-epoch.md), and not a new one. |
| `last-release-is-upgraded.py`, `released-network-is-upgraded.py` | They begin on `428e5a6f`. The first upgrades the log first, and no longer restarts validators in turn. | As strict for a release with a new format between peers, which cannot be rolled out in turn. |

### Clients and gateways

| test | change | verdict |
|---|---|---|
| `a_vote_two_epochs_ahead_of_a_true_clock_is_too_early` | It must pass. | Stricter. |
| `the_log_cannot_show_a_rescue_that_was_called_off` | It is expected to fail with `MaybeReplaced`, and not `Replaced`. | As strict: its body is the same. |
| TypeScript's forged headers | An amendment is in force only from the epoch that its batch opens. | The old ones were unlike real headers, whose open epochs never change their terms. No assertion changed. |
| The scene `revoke-again` | After `revoke NUMBER` is refused, it writes the line that the refusal names. | As strict. It still begins with the order that a stale registry would pass over. |
| Every founding in the tests | It states `--compute-time 0s`. | The same genesis. |
| `a_genuine_claim_of_another_epoch_is_in_doubt` | Now `a_genuine_claim_is_new_once_in_any_epoch_that_the_validator_takes`. | It demanded [the bug](bugs/gateways/late-votes-pass-for-waste.md). Stricter: both edges are tried. |
| `the_validator_sees_few_requests_no_forgery_and_one_replay_of_each_bundle` | All 100 replays reach the validator, and no longer just one. It must refuse none. | It demanded the cache that gave [a wrong receipt](bugs/gateways/acked-receipt-for-a-listed-vote.md). As exact, but **weaker** about load: only the hostile test at a gateway now bounds what replays cost. |
| `hostile_clients_get_clear_errors…`, `tests/api` | They also run through gateways. | The same assertions. |

### The promises

| promise | change | verdict |
|---|---|---|
| 2, and the receipt's warning | The exception for void epochs is gone. So are those for liars' late votes, withheld acks, late outages, moves, and a full key folder. | Restored. What still breaks them is listed as a bug. |
| D105 | It covers every outage and overload. An epoch with a quorum for under a quarter of its length may now give a hash that most of all the keys back. | Stronger, but for that case, in which no missing vote could change the hash. |
| D106 | A quorum must have taken votes *without strain*. | **Weaker:** an overload, or receipts that are 1.5 s overdue in the last call, now costs close results. That is the price of D105. |
| D73 | `verify` says `REPLACED` only once a batch proves the rescue, and until then that it cannot tell. | Later than before, so that it is never false. |

## With the crowd's new rules

These are the changes since `5e23c51c`. Someone who wrote none of them checked them by reading, and ran none. Changes that only add a field or follow a new signature are left out.

### A crowd's members

| test | change | verdict |
|---|---|---|
| `when_eight_freeze_at_a_crest…` | It plays 300,000 clients for five epochs in [a new model](storm-model.md). It played 400,000, and 250,000 on slow processors, for seven. The 8 busiest freeze, in a wave that begins at 2.6 s and not 3, and nobody votes at the last moment. | The same four limits in a harder model, so the sizes do not compare. But it is **weaker** in reach: it lets through a storm on slow machines, one that begins three or four epochs after the freeze, and calls that last-moment votes cause in a crowd. At 400,000, a new test bounds no calls after the first epoch and ignores the fifth. Its limits were set after its figures were seen. |
| The same, on the way | For a while it bounded the handshakes of one epoch, and not of three. The model's machines went from 2.3 cores to 2.5, in the commit that shortened the queue of callers. | The bound is restored. The cores are a fit to the field, and make every test of storms easier. |
| `a_crowd_that_is_somewhat_too_large…` | It plays 400,000 with a wave at 4.7 s, where the old model played 500,000. | The same two limits, but **weaker, and its workload was changed after it had failed.** With 350,000 it came to lose nothing, which failed its premise. With 450,000 and a wave at 2.6 s it failed its limit: 77% had receipts in one epoch, where it demands 90%. It lets that collapse through. Since this check, `nor_does_one_that_is_an_eighth_larger` shows it as an expected failure, with the same workload and limit. |
| The same, later | It failed again, at 90.0%. The model then learnt that an unanswered call ends with a reset, and it passes at 90.8%. | **The model was made easier after a failure,** but rightly: the client had begun to send that reset. No limit or seed changed. So thin a margin on one seed says little about a collapse. |
| `the_fields_runs` | It is new, and ignored. | It only prints. No test that runs has the older machines. |
| The tests of liars, in `liars.rs`, `calls.rs`, `crests.rs` and `crowds.rs` | Their mesh now gives early signs. `whatever_eight_liars_do_a_client_in_a_crowd…` also runs on direct connections, whose signs are trusted longest. | The same bounds, and that one is stricter. The others run only as if behind proxies. So on direct connections, nothing holds eight liars that give signs and keep the vote to the bound of 6 s: they are only shown not to make it late. |
| `liars_cannot_use_the_proof_of_an_outage…` | It is new. For a while it had two liars, and not eight, to suit a cheaper rule. | That was **weaker,** and hid [a bug](bugs/clients/old-proof-keeps-a-member-from-the-quorum.md). Restored. |
| `overdue_receipts_move_few_clients_in_an_epoch_and_most_in_the_end` | Now `receipts_that_are_merely_slow_move_nobody`. | Stricter about early moves, but its second half is reversed, by design. So it is **weaker:** a validator whose every receipt takes 2.1 s, even a liar, now keeps its clients for good. |
| `a_client_that_was_served_late_in_a_jam…` | It no longer asserts that the client thinks the mesh strained. | As strict about what the client does. A member no longer goes by that list. |
| `two_silent_validators_make_no_vote_late_although_many_have_been_slow` | None. | It fills that same list, so its premise no longer bears on the rule. It now tests two silent validators and no more. |
| `a_vote_brings_the_request_for_its_outcome_only_if_the_last_outcome_was_awaited` | Deleted with the habit that it tested. `only_a_members_first_vote_of_an_epoch…` and `a_passing_refusal_is_asked_again…` replace it. | As exact about the new rule, but **weaker** in reach: it counted requests over three epochs, and they count them in one. They would pass if only a client's very first vote brought the request. |
| `outage-makes-a-crowd-call-without-end.py` | It is new. It passed at first, and is now expected to fail, with 1.6 calls a client. | Its limit of 1.5 was rightly kept. At first any excess passed for the expected failure, even the old 15 calls. Now only fewer than 2 do. It leaves out validators' own calls, and allows more in the first epoch. |
| `far-member-cannot-leave-a-holder.py` | It is new, and its body moved to a rig. | The same scene. With votes 6 s before the cutoff it is an expected failure. |
| `a_frozen_server_that_accepts_a_call…` | It is new. It came to expect a reset, and to wait for the hello's first byte. | As exact. Its first wait was a race. |

### Servers

| test | change | verdict |
|---|---|---|
| `a_full_uplink_holds_back_readers_and_outcomes_but_no_receipt` | Now `…_every_kind_of_reply`. Its two cases of receipts are reversed, since [receipts are paced](uplink.md). | As exact, and a unit test checks their precedence. **Weaker** for a connection that many submitters share: its receipts still must not wait, and no test shows that. |
| The five tests in `http/src/pace.rs` | They play the readers' pace. Outcomes shared that, and now have another. | The same limits, but **weaker** in reach. The pace of receipts and outcomes never falls below 190 Mbit/s, so it can overfill the link of 100 that these tests play. `…does_not_slow_the_outcomes_after_it` no longer plays the outcomes' pace. |
| `answers_wait_only_on_a_link_that_has_lately_been_full` | It checks all three kinds of reply each time. | Stricter. |
| `answers_go_ahead_of_reads…`, `neither_starves…` | They mark the link as lately full, and leave out other tests' bytes. | The same limits. Without the mark, answers would not wait at all. |
| `one_of_two_gateways_takes_half_of_the_link` | It is new. After it had failed once, it stopped counting other tests' bytes. | The test was wrong. The same limits. |
| `a_gateway_takes_on_its_validators_backlog_and_the_queue_at_its_uplink` | The backlog's half went with its header. | As strict about the queue. **Weaker** by design: a validator's backlog no longer slows its gateways' handshakes. It does not check the two new headers, of peers' bytes and of gateways. |
| `callers_go_in_order_unless_the_oldest_has_waited_long…` | Now `…_and_none_is_accepted_while_the_queue_is_full`. | As exact, about [the new order](short-queue.md), and it also checks the queue's bound. |
| The window's tests, in `admission` | Their model tells the window what follows each parcel. One reads `is_narrowed`. | The same loads and limits. |
| `old_votes_are_listed_in_the_time_that_a_wave_leaves…` | It is new, and counted 99.75% where it demands 99.9%. That is now an expected failure, and it must still count 99%. | The same limit, workload and seed, for [an open bug](bugs/load/wave-behind-old-votes-loses-a-few.md). It lets through a loss of up to 1%, where the code before lost none. |
| The scene in `protocol/src/epoch/tests.rs` | It uses its first open epoch, which need not be epoch 0. | The same for every older test. |
| Two matches on `Failure`, in `hostile/bundles.rs` and `scenarios/registry.rs` | They cover the new `SecondHash`. | As strict: they still panic on all but a refusal. |
| The fuzz target `reply` | It also parses signed refusals, and no forged one may verify. | Stricter. |
| The planted bug "a validator takes votes without a quorum's acks" | It names less of the same line. | The same mutation. |
| The lab's load, and its record | Clients stay connected after their last outcome. Entries come from the validator that answered first. `SecondHash` is recorded as unanswered. | No rule of the audit changed with these. The last epoch's outcomes are quicker than in earlier runs for the first reason alone. |

### Judged by another reviewer

That reviewer wrote none of the changes either.

| test | change | verdict |
|---|---|---|
| Four rows for crowds, in TypeScript's `submitting.test.ts` | They have the new schedule. | As exact, with the same deadline for f + 1. They accept the second call up to 1 s later. |
| `tests/known/bugs.toml`, `clients-vote-alike.py`, `skew.c`, `hasty()` | Six expected failures must pass. There are more cases, a clock that can step, and a network that tests share. | As strict, or stricter. |
| `revoke-then-replace-passes-both-guards.py` | Deleted, for `no_mixture_of_orders_that_may_be_old_takes_a_later_key_away`. | Broader, but **weaker** in that it does not run the real command. |
| *withheld_without_cause*, in the simulator | The exception for every run with a fault is gone, with its bound of 24 and its expected failure. | Stricter than that exception. But with f faulty, an honest validator's clock correction or return to serving excuses that epoch. |
| The same, in the audit | A mesh has resumed only once a quorum of validators have given first receipts. One receipt was enough. | **Weaker** on real runs: withholding within two epochs of an outage goes unjudged unless first receipts came from a quorum. It followed [the failure of nine seeds](bugs/counting/withheld-after-a-storm.md). |

After that check, `whatever_eight_liars_do_a_client_in_a_crowd…` also got liars that give signs and hold the vote, with proxies and without. It passes with the same limit.
TypeScript's new "after f + 1 were hung, a vote calls only two" demanded [a bug](bugs/clients/member-asks-only-two-after-a-freeze.md), and now demands that the vote counts. Its case for `busy` is unchanged. Both were [checked later](#two-older-changes).

## With the holes and halts

These are the changes since `562df8b0`. A reviewer who wrote none of them found them in the diff, checked them by reading, and ran none. Changes that only add a field or follow a new signature are left out.

### Slow agreements and thin links

| test | change | verdict |
|---|---|---|
| `liars_and_faults_break_no_rule_while_more_epochs_are_open` | It is new, and failed 6 of its 200 seeds. It then came to overlook *outage_unnoticed*, and to give twelve more calm epochs to a run with a handover or a rescue. | **Weaker, and changed after it had failed.** That rule guards D105, and the test let an outage of any length pass for calm in any seed. Since this check it overlooks only seeds 76 and 161, which `an_outage_of_a_few_seconds_troubles_its_epoch_on_slow_links_too` plays as [an expected failure](bugs/counting/short-outage-on-slow-links-passes-for-calm.md). The twelve epochs remain, so it lets a mesh resume that much late. Scripts show that as [an open bug](bugs/rescues/rescue-after-a-slow-spell-resumes-late.md), but the four late seeds have no test. |
| `a_new_disk_sits_out_every_epoch_in_which_the_old_one_acted_and_hardly_more` | It is new. The mesh later came to stay slow while the disk sits out, and its upper bound counts batches and not the clock. | Stricter about safety, since a quick mesh could hide a short sitting out. |
| `votes_count_again_although_each_agreement_outlasts_all_the_open_epochs`, `votes_count_with_epochs_of_200_ms_and_two_of_seven_validators_down` | They demand every epoch. They took 12 of 30, and 80 of 200. | Stricter. |
| The simulator's rule for a lost disk, and its liars | The validator must also sit out each further epoch in which that disk had acted. Liars also lie about width and reach. | Stricter. No more dice are drawn, so the seeds are the same. |
| The planted bugs "the highest clock opens the next epoch", "handover: the old committee opens the new era's epochs" and "counting: slow agreements open no more epochs" | They follow the code. | The same mistakes, for the same tests. |
| `a_validators_label_rises_with_its_encodings` | It has a new fingerprint under the same label. | Right only because `validator 7` is unreleased. |
| `epochs_resume_in_time_after_full_lanes_on_a_fifth_of_the_usual_link` | It is expected to fail by being late, and no longer by halting. | The same body and limit. It would take any delay, but `full_lanes_come_at_the_speed_of_a_fifth_of_the_usual_link` bounds that. |
| `a_long_answer_is_sent_to_a_peer_again_only_once_it_can_have_left` | Deleted with [its guess at a link's speed](debts.md). | Gone with its mechanism. `a_holder_is_not_asked_again_while_its_answer_is_on_its_way_however_long_that_takes` and `stalls/thin_links.rs` are stricter about what it was for. |
| The liars in `tests/stalls`, and the scene in `protocol/src/epoch/tests.rs` | They echo probes. | As strict. A liar that did not would never be asked again, and so could do less harm. |

### The peer port

| test | change | verdict |
|---|---|---|
| `nor_does_a_newcomer_wait_behind_strangers`, `nor_does_one_of_an_era_that_the_listener_has_heard_of_since_its_start` | The newcomer sends a signed handover, and the 80 strangers send forged ones. Each had sent one byte. The first must now pass. | The old one was wrong: no program could tell those callers apart. The same crowd and bound. No stranger in it replays genuine news. |
| `a_flood_of_introductions_is_rationed_and_keeps_out_neither_a_peer_nor_its_news` | None, but its flood is now dropped before the ration. | Its two bounds have become empty. `a_liars_introductions_are_rationed_and_delay_anothers_by_one_turn` has both, for a known key. |
| The floods in `peers/crowds.rs` | Strangers are bare endpoints. | The same calls, addresses and rate. |
| `a_sender_that_keeps_a_slow_readers_window_full_is_admitted` | Its three cases of loss are back. Its pieces of 30 bytes are in `a_slow_reader_keeps_its_link_although_a_windows_worth_of_tiny_packets_wait`. | Stricter. That one has real sockets, but one window's worth, where the first form had five. |
| `rigs/liars_link.js` | It waits until none of the port's sockets has unread packets. | As strict: there was only one. |

### Observers' entries

Servers [no longer take offers](bugs/history/one-stranger-holds-validators-at-voting.md), and ask the observers that they list.

| test | change | verdict |
|---|---|---|
| `a_sender_says_that_entries_are_coming_and_sends_less_at_a_time_if_they_do_not_arrive`, `it_goes_on_with_less_although_saying_so_fails`, `an_offer_that_is_under_way_puts_off_the_giving_up_of_entries_but_not_for_ever` | Deleted. | **Weaker.** They kept [an observer on a narrow link from losing its entries](bugs/history/slow-observer-loses-its-entries.md), and have no successor. Nothing shows that a validator waits for a download that is under way before it gives them up. |
| `entries_that_only_an_observer_has_come_back_after_every_disk_is_lost`, `a_batch_of_several_mib_that_only_an_observer_has_comes_back_after_every_disk_is_lost`, `an_observer_that_began_with_a_url_outlives_a_rescue_and_gives_its_entries_back`, `an_observer_that_was_away_when_its_entries_were_given_up_still_gives_them_back`, and the scenes `observer-has-entries`, `rescue-held` and `rescue-held-handover` | Every validator lists the observer. In the fourth, it returns on its old port. | The same assertions, but **weaker** by design: an observer that nobody lists, or can reach, now gives nothing back. |
| `junk_that_finds_no_turn_does_not_put_off_the_end_of_the_wait_for_entries`, an expected failure | Now `junk_does_not_reach_the_protocol_and_so_cannot_put_off_the_end_of_the_wait_for_entries`. | It called the route that is gone. As strict: no input at all may come of the junk. |
| `strangers_can_neither_hold_the_room_for_uploads_nor_spoil_an_honest_one`, `an_upload_that_is_dropped_to_make_room_counts_as_turned_away`, `an_upload_needs_a_signed_header_that_is_wanted_and_allows_for_its_length`, `an_offer_waits_until_the_one_before_it_has_been_checked`, `no_entries_are_given_up_for_as_long_as_offers_are_crowded_out`, `hollow_batches_are_not_offered`, `an_observer_that_is_away_for_an_epoch_still_offers_within_the_two_that_validators_wait`, `a_batch_of_any_size_is_offered_to_a_validator_that_wants_it` | Deleted. | Gone with their mechanism. The test of several MiB keeps what the last was for. |

### Rescues

| test | change | verdict |
|---|---|---|
| *wrong_trouble* in the audit, `troubled_headers_add_up`, and the same rule in `tests/outside` | They know [epochs that were given up](given-up-epochs.md). No hash may stand in one, and no other epoch may have the mark. | Stricter. At first a reopened epoch that stated no trouble at all passed. Since this check, all three demand the mark there. |
| The three checkers' rules for fates and late listings, and the simulator's judge of registries | A vote of an epoch that was given up may be listed at any time, and is never absent. | The new rule, and no wider. It must still be listed only once, and as late. |
| The simulator's judge of registries, again | It failed, since it had no registry for a gap. A gap that was given up now has the last one that the rescue kept. | **Changed after a failure,** but rightly: it forbade every key there, even for a vote with a receipt. Other gaps still allow nothing. |
| The simulator's `unredeemed` | Clients also post the receipts of such epochs, and must get them listed. | Stricter. It leaves out numbers that were given out after the founding. |
| "a rescued mesh's batch takes the place of one that the rescue gave up", an expected failure | Deleted. | It demanded a cure that [no contract can safely have](bugs/rescues/contract-keeps-a-given-up-batch.md). |
| "every agreed batch reaches the contract and reads as in the mesh, through a handover and a rescue", `attests_before`, and `agreed` in `rigs/connectors.js` | They skip epochs that were given up. The first demands that the lost one is not posted. | As exact about the new rule. It is **weaker** by design: the reopened epochs of an ordinary rescue no longer reach the contract. |
| The scenes `rescue-sleeper-given-up`, `rescue-sleeper-restarted`, `rescue-sleeper-no-log`, `rescue-replaces-committee`, `rescue-redeems`, `refill`, `refill-bare`, `refill-no-spares` and `refill-bare-no-spares` | They had to fail. They now exit 0 if they show only their listed kinds of violation, all outside the fault model, and at least one. | Stricter: any failure used to do. They are expected failures, and bound no count. |
| `Rig::lose_held_batches`, and `still_files` in `operators/committee.rs` | They know the key folder's new files of entries. | As strict. |

### Admission, disks, upgrades and clients

| test | change | verdict |
|---|---|---|
| `a_request_is_admitted_if_the_queue_clears_within_its_wait_and_before_its_cutoff`, `orphans_pass_a_full_room`, `a_late_vote_passes_a_queue_neither_in_the_other_line_nor_beside_a_timely_one` | A beat passes after they fill the queue. | The same assertions. They demanded [the bug](bugs/load/forgeries-pass-for-a-queue.md): within that beat, votes look like forgeries. **Weaker** for that one beat, as that page admits. |
| `a_refusal_on_arrival_is_a_sign_only_if_real_votes_fill_the_queue_and_the_client_would_wait` | It has 4,096 more forgeries. | As strict. Fewer no longer cause the refusal that it needs. |
| `a_validator_that_starts_without_its_gateway_misses_it_until_its_url_answers` | It watches the sign `NoDoor`, which was split off `NoGateway`. | As strict. |
| `a_newcomer_that_was_started_without_init_is_told_all_that_it_takes_to_sign` | Now `a_newcomer_that_was_started_without_init_recovers_by_itself_and_signs`. | It demanded the advice for [a bug](bugs/disks/newcomer-on-a-new-disk-never-recovers.md). Stricter: it must sign twice with no `init`. |
| `every_seat_on_an_empty_disk_has_forgotten_and_none_on_one_that_was_initialised`, `a_seat_is_new_only_if_the_last_had_sat_out_by_the_end_of_its_era` | Their helper does not count a seat that inherits a sitting out as whole. | As strict about who may vote at once. A new test has both sides of the third case. |
| `amendments_that_expire_unapplied_fill_only_so_much_and_never_keep_out_the_committees` | Its room is 128 MiB, and was 512. | Stricter. |
| `a_clock_that_is_ahead_does_not_call_the_upgrade_off`, `a_trial_whose_plan_is_no_longer_ready_goes_back_whatever_it_has_seen`, their helper `run`, and the schedules | They say whether the peers reach everyone, which the rule now asks. | The same assertions, draws and limits. |
| `one_whom_liars_have_led_to_adopt_alone_follows_the_rest_back` | It must pass. | The same body, but its victim no longer adopts. `the_honest_join_one_that_has_adopted_although_the_liars_vote_on` has the other case. |
| `released-network-is-upgraded.py` | It failed, since scores have a new count, `withheld`. It compares every count within a release, and the others across both. | The test was wrong. As strict about all that both releases give. |
| `test_a_fleet_that_is_closed_straight_after_each_vote_deletes_old_receipts` | It is new. Its log later got a delay of 0.3 s, and it closes three fleets where it closed one. | The delay is needed, or it passes without the fix. It does not show that one close is enough. |
| "twelve followers in a page get every result, and hold 3 streams until they end" | They must hold none. | As exact, about [the new rule](bugs/clients/followers-block-a-pages-reads.md). |
| `a_network_that_is_moved_whole_goes_on_at_once_and_the_move_works_only_once`, `a_summary_that_was_only_saved_again_is_the_same_summary`, `each_mistake_gets_one_sentence_and_changes_nothing_on_disk`, and the largest messages in `message/size.rs` | More cases, or larger ones. | Stricter. |

### Expected failures that must now pass

Their bodies are unchanged, so each is stricter.

- **Servers:** `nor_does_a_flood_from_two_hundred_addresses`, `followers_do_not_take_the_places_of_voters_at_a_full_server`, `strangers_packets_leave_room_for_a_peers`, `nor_do_they_keep_out_a_request_meanwhile`.
- **Halts:** `votes_count_soon_after_a_long_spell_of_slow_agreements_has_ended`, `epochs_resume_in_time_after_full_lanes_however_many_parcels_a_lead_may_have`, `liars_that_have_earned_long_tails_keep_the_lag_under_three_seconds_on_half_the_uplink`.
- **Disks:** `so_does_a_backup_that_is_written_into_the_same_files`, `a_claim_of_batches_that_nobody_has_does_not_keep_a_new_disk_recovering`, `a_newcomer_that_loses_its_disk_before_its_era_recovers_by_itself`, `a_bad_sector_among_the_handovers_stops_no_start`.
- **Rescues:** `the_log_cannot_show_a_rescue_that_was_called_off`, `an_orphan_is_listed_although_the_rescue_undid_another_project_of_its_bundle`, `votes_that_were_saved_under_swapped_numbers_get_their_receipts`.
- **Amendments and upgrades:** `an_amendments_weight_covers_its_signatures`, `a_change_of_committee_that_only_some_withhold_keeps_out_no_other`, `it_decides_again_after_a_slow_check_and_does_not_repeat_that`, `a_liar_cannot_make_a_new_disk_name_a_cause_that_the_honest_rest_ignore`.
- **Readers:** `a_liar_that_trickles_junk_is_given_up_within_two_minutes`, `a_new_client_asks_for_news_if_no_validator_tells_a_fate_promptly`, "two tabs leave one of a server's six connections free".
- **In `tests/known`:** `far-members-later-vote-is-lost`, `key-backup-copied-over-halts-the-mesh`, `full-disk-cannot-be-moved`, `strangers-offers-shut-a-gateways-amendments`, and `left-behind-originals-pass-for-sound`.
  The last showed its bug in one run of thirteen, so its passing says little. `originals_that_were_left_behind_do_not_go_on_once_their_copies_have_voted` pins it.

### Two older changes

| test | change | verdict |
|---|---|---|
| `whatever_eight_liars_do_a_client_in_a_crowd_asks_a_ninth_a_second_before_the_cutoff` | It has a sixth lie: a sign at once, and a receipt after 100 epochs. | Stricter: 36 cases for 30, with the same limit. That closes the hole on direct connections. |
| "in a crowd, after f + 1 were hung, a vote calls only two" | Now "in a crowd, after the whole mesh has hung, f that still do make no vote late". | The old one demanded [the bug](bugs/clients/member-asks-only-two-after-a-freeze.md). Stricter about the vote, but it was **weaker** about load: it bounded no calls, so a member that asked all 25 would have passed. Since this check it demands exactly nine. |
