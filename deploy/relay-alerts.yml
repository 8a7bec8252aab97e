# Prometheus alert rules for those who run a relay, with a scrape job named "tidemark-relay".
# See "Running a relay" in docs/contract.md.
groups:
  - name: tidemark-relay
    rules:
      - alert: TidemarkRelayFailing
        expr: tidemark_relay_failing == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The relay {{ $labels.instance }} is held up on the side of the {{ $labels.side }}. Its log says why."

      # A relay exits if its endpoint is down when it starts.
      - alert: TidemarkRelayDown
        expr: up{job="tidemark-relay"} == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Prometheus gets no answer from the relay {{ $labels.instance }}."
