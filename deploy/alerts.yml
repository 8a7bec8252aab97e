# Prometheus alert rules, for 12-second epochs and a scrape job named "tidemark".
# docs/operators.md says what to do about each.
groups:
  - name: tidemark
    rules:
      - alert: TidemarkDown
        expr: up{job="tidemark"} == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} does not answer."

      - alert: TidemarkNoQuorum
        expr: tidemark_peers_reachable + 1 < tidemark_quorum_size
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} cannot reach a quorum, and refuses submissions."

      - alert: TidemarkStalled
        expr: tidemark_clock_epoch - tidemark_next_epoch > 3
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} is {{ $value }} epochs behind the clock."

      - alert: TidemarkRival
        expr: tidemark_anchor_log_rivals > 0
        labels: { severity: critical }
        annotations:
          summary: "The anchor log was offered a signed batch that contradicts its own."

      - alert: TidemarkNoMargin
        expr: tidemark_peers_reachable + 1 == tidemark_quorum_size
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "The loss of one more validator would pause the mesh."

      - alert: TidemarkPeerUnreachable
        expr: tidemark_peer_reachable == 0
        for: 15m
        labels: { severity: info }
        annotations:
          summary: "{{ $labels.instance }} and {{ $labels.peer }} do not hear each other."

      - alert: TidemarkLinkBehind
        expr: min_over_time(tidemark_peer_backlog_bytes[2m]) > 65536
        labels: { severity: warning }
        annotations:
          summary: "The link from {{ $labels.instance }} to {{ $labels.peer }} cannot keep up."

      - alert: TidemarkRecovering
        expr: tidemark_state{state="recovering"} == 1
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} found its disk empty, old or damaged."

      - alert: TidemarkSlowBatches
        expr: histogram_quantile(0.9, rate(tidemark_lag_seconds_bucket[10m])) > 4
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "One batch in ten takes over {{ $value | humanizeDuration }} to become final."

      - alert: TidemarkSlowDisk
        expr: histogram_quantile(0.99, rate(tidemark_sync_seconds_bucket[5m])) > 0.128
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "One sync in a hundred takes over {{ $value | humanizeDuration }}."

      - alert: TidemarkOverloaded
        expr: >-
          rate(tidemark_refusals_total{code="busy"}[5m])
          > ignoring (code) 0.01 * rate(tidemark_receipts_total[5m])
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is turning away {{ $value | humanize }} submissions a second."

      - alert: TidemarkAnchorBehind
        expr: tidemark_next_epoch - tidemark_anchor_next_epoch > 2
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} final batches are not anchored, as far as {{ $labels.instance }} knows."

      - alert: TidemarkClockWrong
        expr: tidemark_clock_correction_seconds != 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The clock of {{ $labels.instance }} is {{ $value }} s behind its peers'."

      - alert: TidemarkFork
        expr: increase(tidemark_forks_total[1h]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.lane }} signed two parcels for one place in its lane."

      - alert: TidemarkPeerMisbehaves
        expr: increase(tidemark_peer_faults_total[10m]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.peer }} sent something that no honest validator sends."
