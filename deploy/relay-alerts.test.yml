rule_files: [relay-alerts.yml]
tests:
  - interval: 1m
    input_series:
      - { series: 'tidemark_relay_failing{instance="ash", side="chain"}', values: 0x19 1x40 }
    alert_rule_test:
      - { alertname: TidemarkRelayFailing, eval_time: 19m }
      - alertname: TidemarkRelayFailing
        eval_time: 26m
        exp_alerts:
          - exp_labels: { severity: warning, instance: ash, side: chain }
            exp_annotations:
              summary: "The relay ash is held up on the side of the chain. Its log says why."
  - interval: 1m
    input_series:
      - { series: 'up{job="tidemark-relay", instance="ash"}', values: 1x19 0x40 }
    alert_rule_test:
      - { alertname: TidemarkRelayDown, eval_time: 19m }
      - alertname: TidemarkRelayDown
        eval_time: 26m
        exp_alerts:
          - exp_labels: { severity: warning, instance: ash, job: tidemark-relay }
            exp_annotations:
              summary: "Prometheus gets no answer from the relay ash."
