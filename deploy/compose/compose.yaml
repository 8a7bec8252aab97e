# A small network to try: four validators, the anchor log, three snapshotters, Prometheus and Grafana.
# One script makes every key and all keys and data share one volume, so this is no way to run a real network.
#
#   docker compose up --build
#   docker compose run --rm client status
#   docker compose down --volumes
#
# A status page: http://localhost:7411   Alerts: http://localhost:9090   Graphs: http://localhost:3000

name: tidemark

x-program: &program
  build: ../..
  volumes: ["network:/var/lib/tidemark", "./:/scripts:ro"]

x-server: &server
  <<: *program
  restart: unless-stopped
  # A container's first process would miss a SIGTERM that came while it was starting.
  init: true
  depends_on: { found: { condition: service_completed_successfully } }

services:
  found:
    <<: *program
    entrypoint: [sh, /scripts/found.sh]

  ash:
    <<: *server
    command: [validator, --config, ash/validator.toml]
    ports: ["127.0.0.1:7411:7401"]
  birch:
    <<: *server
    command: [validator, --config, birch/validator.toml]
    ports: ["127.0.0.1:7412:7401"]
  cedar:
    <<: *server
    command: [validator, --config, cedar/validator.toml]
    ports: ["127.0.0.1:7413:7401"]
  elm:
    <<: *server
    command: [validator, --config, elm/validator.toml]
    ports: ["127.0.0.1:7414:7401"]
  anchor:
    <<: *server
    command: [anchor]
    ports: ["127.0.0.1:7402:7402"]

  snapshotters:
    <<: *server
    entrypoint: [sh, /scripts/snapshot.sh]

  # Any other command, such as `status` or `batch`. It starts only when it is run by name.
  client:
    <<: *program
    profiles: [client]
    command: [status]

  prometheus:
    image: prom/prometheus:v3.5.0
    volumes:
      - ./prometheus.yml:/etc/prometheus/prometheus.yml:ro
      - ../alerts.yml:/etc/prometheus/alerts.yml:ro
    ports: ["127.0.0.1:9090:9090"]

  grafana:
    image: grafana/grafana:12.1.0
    environment:
      GF_AUTH_ANONYMOUS_ENABLED: "true"
      GF_DASHBOARDS_DEFAULT_HOME_DASHBOARD_PATH: /etc/dashboards/tidemark.json
    volumes:
      - ./grafana-source.yml:/etc/grafana/provisioning/datasources/tidemark.yml:ro
      - ./grafana-dashboards.yml:/etc/grafana/provisioning/dashboards/tidemark.yml:ro
      - ../dashboard.json:/etc/dashboards/tidemark.json:ro
    ports: ["127.0.0.1:3000:3000"]

volumes:
  network:
