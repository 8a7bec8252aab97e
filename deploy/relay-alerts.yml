# A Prometheus alert rule for those who run a relay. See "Running a relay" in docs/contract.md.
groups:
  - name: tidemark-relay
    rules:
      - alert: TidemarkRelayFailing
        expr: tidemark_relay_failing == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The relay {{ $labels.instance }} is held up on the side of the {{ $labels.side }}. Its log says why."
