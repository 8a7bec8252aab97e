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
