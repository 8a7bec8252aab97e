# Run these with: promtool test rules deploy/alerts.test.yml
# Each series has a sample a minute. In each case the alert is silent at minute 19, and fires later.
rule_files: [alerts.yml]

tests:
  - interval: 1m
    input_series:
      - { series: 'up{instance="ash", job="tidemark"}', values: 1x19 0x40 }
    alert_rule_test:
      - { alertname: TidemarkDown, eval_time: 19m }
      - alertname: TidemarkDown
        eval_time: 22m
        exp_alerts:
          - exp_labels: { severity: critical, instance: ash, job: tidemark }
            exp_annotations:
              summary: "Prometheus gets no answer from ash."

  # Every peer is reachable, but eight are recovering, and then nine.
  - interval: 1m
    input_series:
      - { series: 'tidemark_peers_reachable{instance="ash"}', values: 24x60 }
      - { series: 'tidemark_validators_voting{instance="ash"}', values: 17x19 16x40 }
      - { series: 'tidemark_quorum_size{instance="ash"}', values: 17x60 }
    alert_rule_test:
      - { alertname: TidemarkNoQuorum, eval_time: 19m }
      - alertname: TidemarkNoQuorum
        eval_time: 21m
        exp_alerts:
          - exp_labels: { severity: critical, instance: ash }
            exp_annotations:
              summary: "ash cannot reach a quorum (over two thirds) of validators that vote, so it refuses all submissions."

  - interval: 1m
    input_series:
      - { series: 'tidemark_clock_epoch{instance="ash"}', values: 0+5x60 }
      - { series: 'tidemark_next_epoch{instance="ash"}', values: 0+5x19 95x40 }
    alert_rule_test:
      - { alertname: TidemarkStalled, eval_time: 19m }
      - alertname: TidemarkStalled
        eval_time: 22m
        exp_alerts:
          - exp_labels: { severity: critical, instance: ash }
            exp_annotations:
              summary: "ash has no final batch for the last 15 epochs."

  - interval: 1m
    input_series:
      - { series: 'tidemark_anchor_log_rivals{instance="ash"}', values: 0x19 1x40 }
    alert_rule_test:
      - { alertname: TidemarkRival, eval_time: 19m }
      - alertname: TidemarkRival
        eval_time: 20m
        exp_alerts:
          - exp_labels: { severity: critical, instance: ash }
            exp_annotations:
              summary: "Validators signed a batch that contradicts one in the anchor log. The results can no longer be trusted."

  - interval: 1m
    input_series:
      - { series: 'tidemark_anchor_log_rivals{instance="ash"}', values: 0x60 }
      - { series: 'tidemark_anchor_log_holds_replaced{instance="ash"}', values: 0x19 1x40 }
    alert_rule_test:
      - { alertname: TidemarkRival, eval_time: 19m }
      - alertname: TidemarkRival
        eval_time: 20m
        exp_alerts:
          - exp_labels: { severity: critical, instance: ash }
            exp_annotations:
              summary: "Validators signed a batch that contradicts one in the anchor log. The results can no longer be trusted."

  - interval: 1m
    input_series:
      - { series: 'tidemark_duplicate_key_reports_total{instance="ash", peer="birch"}', values: 0x19 9x40 }
      - { series: 'tidemark_duplicate_key_reports_total{instance="ash", peer="cedar"}', values: 0x19 7x40 }
      - { series: 'tidemark_duplicate_key_reports_total{instance="ash", peer="elm"}', values: 0x60 }
    alert_rule_test:
      - { alertname: TidemarkDuplicateKey, eval_time: 19m }
      - alertname: TidemarkDuplicateKey
        eval_time: 20m
        exp_alerts:
          - exp_labels: { severity: critical, instance: ash }
            exp_annotations:
              summary: "A second process is using the key of ash, according to 2 of its peers."

  # Seven are recovering, and then eight. Fir only observes, and needs no quorum.
  - interval: 1m
    input_series:
      - { series: 'tidemark_peers_reachable{instance="ash"}', values: 24x60 }
      - { series: 'tidemark_validators_voting{instance="ash"}', values: 18x19 17x40 }
      - { series: 'tidemark_quorum_size{instance="ash"}', values: 17x60 }
      - { series: 'tidemark_validators_voting{instance="fir"}', values: 0x60 }
      - { series: 'tidemark_quorum_size{instance="fir"}', values: 0x60 }
    alert_rule_test:
      - { alertname: TidemarkNoMargin, eval_time: 19m }
      - alertname: TidemarkNoMargin
        eval_time: 22m
        exp_alerts:
          - exp_labels: { severity: warning, instance: ash }
            exp_annotations:
              summary: "ash reaches only just enough voting validators for a quorum. If it loses one more, it will refuse all submissions."

  - interval: 1m
    input_series:
      - { series: 'tidemark_peer_reachable{instance="ash", peer="birch"}', values: 1x9 0x50 }
    alert_rule_test:
      - { alertname: TidemarkPeerUnreachable, eval_time: 19m }
      - alertname: TidemarkPeerUnreachable
        eval_time: 25m
        exp_alerts:
          - exp_labels: { severity: info, instance: ash, peer: birch }
            exp_annotations:
              summary: "ash has no working connection to the validator birch."

  - interval: 1m
    input_series:
      - { series: 'tidemark_peer_backlog_bytes{instance="ash", peer="birch"}', values: 0x17 900000 0 900000x40 }
    alert_rule_test:
      - { alertname: TidemarkLinkBehind, eval_time: 19m }
      - alertname: TidemarkLinkBehind
        eval_time: 23m
        exp_alerts:
          - exp_labels: { severity: warning, instance: ash, peer: birch }
            exp_annotations:
              summary: "ash has more to send to the validator birch than the network can carry."

  - interval: 1m
    input_series:
      - { series: 'tidemark_state{instance="ash", state="recovering"}', values: 0x19 1x40 }
    alert_rule_test:
      - { alertname: TidemarkRecovering, eval_time: 19m }
      - alertname: TidemarkRecovering
        eval_time: 20m
        exp_alerts:
          - exp_labels: { severity: warning, instance: ash, state: recovering }
            exp_annotations:
              summary: "ash found its disk empty, old or damaged. It counts as faulty until it has recovered."

  - interval: 1m
    input_series:
      - { series: 'tidemark_state{instance="ash",state="barred"}', values: 0x19 1x40 }
    alert_rule_test:
      - { alertname: TidemarkNoReceipts, eval_time: 20m }
      - alertname: TidemarkNoReceipts
        eval_time: 21m
        exp_alerts:
          - exp_labels: { severity: warning, instance: ash, state: barred }
            exp_annotations:
              summary: "ash is barred, and refuses all submissions."

  - interval: 1m
    input_series:
      - { series: 'tidemark_seat_untaken{instance="ash"}', values: 0x19 1x40 }
    alert_rule_test:
      - { alertname: TidemarkSeatUntaken, eval_time: 20m }
      - alertname: TidemarkSeatUntaken
        eval_time: 21m
        exp_alerts:
          - exp_labels: { severity: warning, instance: ash }
            exp_annotations:
              summary: "ash is in the committee but cannot vote. It lacks its share of the coin key, its program needs an upgrade, or its key folder is full."

  - interval: 1m
    input_series:
      - { series: 'tidemark_key_folder_faults{instance="ash"}', values: 0x19 1x40 }
    alert_rule_test:
      - { alertname: TidemarkKeyFolder, eval_time: 20m }
      - alertname: TidemarkKeyFolder
        eval_time: 21m
        exp_alerts:
          - exp_labels: { severity: warning, instance: ash }
            exp_annotations:
              summary: "ash cannot read, write or erase a file beside its key. Its log names the file."

  - interval: 1m
    input_series:
      - { series: 'tidemark_lag_seconds_bucket{instance="ash", le="4.0"}', values: 0+10x20 200+0x40 }
      - { series: 'tidemark_lag_seconds_bucket{instance="ash", le="8.0"}', values: 0+10x60 }
      - { series: 'tidemark_lag_seconds_bucket{instance="ash", le="+Inf"}', values: 0+10x60 }
    alert_rule_test:
      - { alertname: TidemarkSlowBatches, eval_time: 19m }
      - alertname: TidemarkSlowBatches
        eval_time: 45m
        exp_alerts:
          - exp_labels: { severity: warning, instance: ash }
            exp_annotations:
              summary: "At ash, one batch in ten becomes final more than 7.6s after its epoch ends."

  - interval: 1m
    input_series:
      - { series: 'tidemark_sync_seconds_bucket{instance="ash", le="0.128"}', values: 0+10x20 200+0x40 }
      - { series: 'tidemark_sync_seconds_bucket{instance="ash", le="0.256"}', values: 0+10x60 }
      - { series: 'tidemark_sync_seconds_bucket{instance="ash", le="+Inf"}', values: 0+10x60 }
    alert_rule_test:
      - { alertname: TidemarkSlowDisk, eval_time: 19m }
      - alertname: TidemarkSlowDisk
        eval_time: 45m
        exp_alerts:
          - exp_labels: { severity: warning, instance: ash }
            exp_annotations:
              summary: "At ash, one write in a hundred takes more than 254.7ms to reach the disk."

  - interval: 1m
    input_series:
      - { series: 'tidemark_refusals_total{instance="ash", code="busy"}', values: 0+60x20 1200+600x40 }
      - { series: 'tidemark_receipts_total{instance="ash"}', values: 0+12000x60 }
    alert_rule_test:
      - { alertname: TidemarkOverloaded, eval_time: 19m }
      - alertname: TidemarkOverloaded
        eval_time: 45m
        exp_alerts:
          - exp_labels: { severity: warning, instance: ash }
            exp_annotations:
              summary: "ash is overloaded, and refuses 10 submissions a second as busy."

  - interval: 1m
    input_series:
      - { series: 'tidemark_next_epoch{instance="ash"}', values: 1+5x60 }
      - { series: 'tidemark_anchor_next_epoch{instance="ash"}', values: 0+5x19 95x40 }
    alert_rule_test:
      - { alertname: TidemarkAnchorBehind, eval_time: 19m }
      - alertname: TidemarkAnchorBehind
        eval_time: 22m
        exp_alerts:
          - exp_labels: { severity: warning, instance: ash }
            exp_annotations:
              summary: "ash has 16 final batches that have not reached the anchor log."

  - interval: 1m
    input_series:
      - { series: 'tidemark_clock_correction_seconds{instance="ash"}', values: 0x19 -30x40 }
    alert_rule_test:
      - { alertname: TidemarkClockWrong, eval_time: 19m }
      - alertname: TidemarkClockWrong
        eval_time: 25m
        exp_alerts:
          - exp_labels: { severity: warning, instance: ash }
            exp_annotations:
              summary: "The clock of ash is wrong. It adds -30 s to its time to agree with the other validators."

  - interval: 1m
    input_series:
      - { series: 'tidemark_forks_total{instance="ash", lane="birch"}', values: 0x19 1x40 }
    alert_rule_test:
      - { alertname: TidemarkFork, eval_time: 19m }
      - alertname: TidemarkFork
        eval_time: 20m
        exp_alerts:
          - exp_labels: { severity: warning, instance: ash, lane: birch }
            exp_annotations:
              summary: "The validator birch signed two conflicting messages (it equivocated). The others will ignore submissions sent through it for 24 hours."

  - interval: 1m
    input_series:
      - { series: 'tidemark_peer_faults_total{instance="ash", peer="birch"}', values: 0x19 1x40 }
    alert_rule_test:
      - { alertname: TidemarkPeerMisbehaves, eval_time: 19m }
      - alertname: TidemarkPeerMisbehaves
        eval_time: 20m
        exp_alerts:
          - exp_labels: { severity: warning, instance: ash, peer: birch }
            exp_annotations:
              summary: "The validator birch sent ash a forged or malformed message, and is being ignored for a while."

  # Ash gets no batches. Birch gets some all the time.
  - interval: 1m
    input_series:
      - { series: 'tidemark_history_missing_batches{instance="ash"}', values: 0x19 500x100 }
      - { series: 'tidemark_history_missing_batches{instance="birch"}', values: 9000-10x120 }
    alert_rule_test:
      - { alertname: TidemarkHistoryIncomplete, eval_time: 19m }
      - alertname: TidemarkHistoryIncomplete
        eval_time: 85m
        exp_alerts:
          - exp_labels: { severity: warning, instance: ash }
            exp_annotations:
              summary: "ash lacks 500 old batches, and is making no progress in fetching them."

  # Ash's disk is nearly full. Birch's is not, but soon will be.
  - interval: 1m
    input_series:
      - { series: 'tidemark_disk_size_bytes{instance="ash"}', values: 1e12x60 }
      - { series: 'tidemark_disk_free_bytes{instance="ash"}', values: 5e11x19 5e10x40 }
      - { series: 'tidemark_disk_size_bytes{instance="birch"}', values: 1e12x60 }
      - { series: 'tidemark_disk_free_bytes{instance="birch"}', values: 5e11x19 5e11-1e9x40 }
    alert_rule_test:
      - { alertname: TidemarkDiskFilling, eval_time: 19m }
      - alertname: TidemarkDiskFilling
        eval_time: 50m
        exp_alerts:
          - exp_labels: { severity: warning, instance: ash }
            exp_annotations:
              summary: "The disk of ash is filling up, and has 50GB left."
          - exp_labels: { severity: warning, instance: birch }
            exp_annotations:
              summary: "The disk of birch is filling up, and has 470GB left."

  - interval: 1m
    input_series:
      - { series: 'tidemark_entries_total{instance="ash"}', values: 0+1000x60 }
      - { series: 'tidemark_late_entries_total{instance="ash"}', values: 0+10x19 690+500x40 }
    alert_rule_test:
      - { alertname: TidemarkVotesLate, eval_time: 19m }
      - alertname: TidemarkVotesLate
        eval_time: 24m
        exp_alerts:
          - exp_labels: { severity: warning, instance: ash }
            exp_annotations:
              summary: "According to ash, 50% of the votes are late, and do not count."

  - interval: 1m
    input_series:
      - { series: 'tidemark_entries_total{instance="ash"}', values: 0+1000x19 19010+10x40 }
      - { series: 'tidemark_late_entries_total{instance="ash"}', values: 0x60 }
    alert_rule_test:
      - { alertname: TidemarkTurnoutFell, eval_time: 19m }
      - alertname: TidemarkTurnoutFell
        eval_time: 28m
        exp_alerts:
          - exp_labels: { severity: warning, instance: ash }
            exp_annotations:
              summary: "According to ash, under half as many timely votes arrive as in the hour before."

  - interval: 1m
    input_series:
      - { series: 'tidemark_results_total{instance="ash"}', values: 0+1000x19 19000x40 }
      - { series: 'tidemark_batches_without_results_total{instance="ash"}', values: 0x19 5+5x40 }
    alert_rule_test:
      - { alertname: TidemarkResultsMissing, eval_time: 19m }
      - alertname: TidemarkResultsMissing
        eval_time: 24m
        exp_alerts:
          - exp_labels: { severity: warning, instance: ash }
            exp_annotations:
              summary: "According to ash, many epochs end with no result for any project."

  - interval: 1m
    input_series:
      - { series: 'tidemark_troubled_epochs_total{instance="ash",cause="strained"}', values: 0x19 1+1x40 }
      - { series: 'tidemark_troubled_epochs_total{instance="ash",cause="stopped"}', values: 0x9 1x50 }
    alert_rule_test:
      - { alertname: TidemarkEpochsTroubled, eval_time: 19m }
      - alertname: TidemarkEpochsTroubled
        eval_time: 24m
        exp_alerts:
          - exp_labels: { severity: warning, instance: ash }
            exp_annotations:
              summary: "According to ash, outages or overloads keep troubling epochs, so results without a clear lead are withheld."

  - interval: 1m
    input_series:
      - { series: 'tidemark_results_total{instance="ash"}', values: 0+1000x60 }
      - { series: 'tidemark_no_consensus_results_total{instance="ash"}', values: 0+10x19 690+500x40 }
    alert_rule_test:
      - { alertname: TidemarkNoConsensus, eval_time: 19m }
      - alertname: TidemarkNoConsensus
        eval_time: 32m
        exp_alerts:
          - exp_labels: { severity: warning, instance: ash }
            exp_annotations:
              summary: "According to ash, 50% of the results have no majority."

  - interval: 1m
    input_series:
      - { series: 'tidemark_evicted_connections_total{instance="ash"}', values: 0x19 600+600x40 }
    alert_rule_test:
      - { alertname: TidemarkEvictingClients, eval_time: 19m }
      - alertname: TidemarkEvictingClients
        eval_time: 32m
        exp_alerts:
          - exp_labels: { severity: warning, instance: ash }
            exp_annotations:
              summary: "ash is full, and closes 10 connections a second to make room."
