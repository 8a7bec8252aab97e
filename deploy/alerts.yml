# Prometheus alert rules, for 12-second epochs and a scrape job named "tidemark".
# "Alerts" in docs/operators.md says what to do about each, and alerts.test.yml shows each firing.
groups:
  - name: tidemark
    rules:
      - alert: TidemarkDown
        expr: up{job="tidemark"} == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Prometheus gets no answer from {{ $labels.instance }}."

      - alert: TidemarkNoQuorum
        expr: tidemark_validators_voting < tidemark_quorum_size
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} cannot reach a quorum (over two thirds) of validators that vote, so it refuses all submissions."

      - alert: TidemarkStalled
        expr: tidemark_clock_epoch - tidemark_next_epoch > 3
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} has no final batch for the last {{ $value }} epochs."

      - alert: TidemarkRival
        expr: tidemark_anchor_log_rivals > 0 or tidemark_anchor_log_holds_replaced > 0
        labels: { severity: critical }
        annotations:
          summary: "Validators signed a batch that contradicts one in the anchor log. The results can no longer be trusted."

      - alert: TidemarkDuplicateKey
        expr: count by (instance) (increase(tidemark_duplicate_key_reports_total[10m]) > 0)
        labels: { severity: critical }
        annotations:
          summary: "A second process is using the key of {{ $labels.instance }}, according to {{ $value }} of its peers."

      - alert: TidemarkNoMargin
        expr: tidemark_validators_voting == (tidemark_quorum_size > 0)
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} reaches only just enough voting validators for a quorum. If it loses one more, it will refuse all submissions."

      - alert: TidemarkPeerUnreachable
        expr: tidemark_peer_reachable == 0
        for: 15m
        labels: { severity: info }
        annotations:
          summary: "{{ $labels.instance }} has no working connection to the validator {{ $labels.peer }}."

      - alert: TidemarkLinkBehind
        expr: min_over_time(tidemark_peer_backlog_bytes[2m]) > 65536
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has more to send to the validator {{ $labels.peer }} than the network can carry."

      - alert: TidemarkRecovering
        expr: tidemark_state{state="recovering"} == 1
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} found its disk empty, old or damaged. It counts as faulty until it has recovered."

      - alert: TidemarkHistoryIncomplete
        expr: tidemark_history_missing_batches > 0 and changes(tidemark_history_missing_batches[10m]) == 0
        for: 50m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} lacks {{ $value }} old batches, and is making no progress in fetching them."

      - alert: TidemarkDiskFilling
        expr: >-
          tidemark_disk_free_bytes < 0.1 * tidemark_disk_size_bytes
          or tidemark_disk_free_bytes and predict_linear(tidemark_disk_free_bytes[6h], 7 * 86400) < 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "The disk of {{ $labels.instance }} is filling up, and has {{ $value | humanize }}B left."

      - alert: TidemarkSeatUntaken
        expr: tidemark_seat_untaken == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is in the committee but cannot vote. It lacks its share of the coin key, its program needs an upgrade, or its key folder is full."

      - alert: TidemarkNoReceipts
        expr: tidemark_state{state="barred"} == 1 or tidemark_state{state="early"} == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is {{ $labels.state }}, and refuses all submissions."

      - alert: TidemarkKeyFolder
        expr: tidemark_key_folder_faults > 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot read, write or erase a file beside its key. Its log names the file."

      - alert: TidemarkSlowBatches
        expr: histogram_quantile(0.9, rate(tidemark_lag_seconds_bucket[10m])) > 4
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "At {{ $labels.instance }}, one batch in ten becomes final more than {{ $value | humanizeDuration }} after its epoch ends."

      - alert: TidemarkSlowDisk
        expr: histogram_quantile(0.99, rate(tidemark_sync_seconds_bucket[5m])) > 0.128
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "At {{ $labels.instance }}, one write in a hundred takes more than {{ $value | humanizeDuration }} to reach the disk."

      - alert: TidemarkOverloaded
        expr: >-
          rate(tidemark_refusals_total{code="busy"}[5m])
          > ignoring (code) 0.01 * rate(tidemark_receipts_total[5m])
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is overloaded, and refuses {{ $value | humanize }} submissions a second as busy."

      - alert: TidemarkVotesLate
        expr: increase(tidemark_late_entries_total[2m]) / increase(tidemark_entries_total[2m]) > 0.1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "According to {{ $labels.instance }}, {{ $value | humanizePercentage }} of the votes are late, and do not count."

      - alert: TidemarkTurnoutFell
        expr: >-
          (rate(tidemark_entries_total[5m]) - rate(tidemark_late_entries_total[5m]))
          / (rate(tidemark_entries_total[1h] offset 5m) - rate(tidemark_late_entries_total[1h] offset 5m)) < 0.5
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "According to {{ $labels.instance }}, under half as many timely votes arrive as in the hour before."

      - alert: TidemarkResultsMissing
        expr: increase(tidemark_batches_without_results_total[2m]) > 4 and increase(tidemark_results_total[1d]) > 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "According to {{ $labels.instance }}, many epochs end with no result for any project."

      - alert: TidemarkEpochsTroubled
        expr: sum without (cause) (increase(tidemark_troubled_epochs_total[15m])) > 2
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "According to {{ $labels.instance }}, outages or overloads keep troubling epochs, so results without a clear lead are withheld."

      - alert: TidemarkNoConsensus
        expr: increase(tidemark_no_consensus_results_total[5m]) / increase(tidemark_results_total[5m]) > 0.25
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "According to {{ $labels.instance }}, {{ $value | humanizePercentage }} of the results have no majority."

      - alert: TidemarkEvictingClients
        expr: rate(tidemark_evicted_connections_total[5m]) > 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is full, and closes {{ $value | humanize }} connections a second to make room."

      - alert: TidemarkAnchorBehind
        expr: tidemark_next_epoch - tidemark_anchor_next_epoch > 2
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has {{ $value }} final batches that have not reached the anchor log."

      - alert: TidemarkClockWrong
        expr: tidemark_clock_correction_seconds != 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The clock of {{ $labels.instance }} is wrong. It adds {{ $value }} s to its time to agree with the other validators."

      - alert: TidemarkFork
        expr: increase(tidemark_forks_total[1h]) > 0
        labels: { severity: warning }
        annotations:
          summary: "The validator {{ $labels.lane }} signed two conflicting messages (it equivocated). The others will ignore submissions sent through it for 24 hours."

      - alert: TidemarkPeerMisbehaves
        expr: increase(tidemark_peer_faults_total[10m]) > 0
        labels: { severity: warning }
        annotations:
          summary: "The validator {{ $labels.peer }} sent {{ $labels.instance }} a forged or malformed message, and is being ignored for a while."
