global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: tidemark
    static_configs:
      - targets: ["ash:7401", "birch:7401", "cedar:7401", "elm:7401", "anchor:7402"]
