# For "promtool test rules". Each node but "healthy" has one trouble.
rule_files: [../../packaging/alerts.yml]
tests:
  - interval: 15s
    input_series:
      - {series: 'up{job="pgcarpool",instance="healthy"}', values: 1x120}
      - {series: 'pgcarpool_ready{instance="healthy"}', values: 1x120}
      - {series: 'pgcarpool_last_reload_ok{instance="healthy"}', values: 1x120}
      - {series: 'pgcarpool_panics_total{instance="healthy"}', values: 0x120}
      - {series: 'pgcarpool_inserts_total{instance="healthy",outcome="merged"}', values: 0+900000x120}
      - {series: 'pgcarpool_inserts_total{instance="healthy",outcome="replayed"}', values: 0+9000x120}
      - {series: 'pgcarpool_inserts_total{instance="healthy",outcome="uncertain"}', values: 7x120}
      - {series: 'pgcarpool_connections_refused_total{instance="healthy",reason="draining"}', values: 0+1x120}
      - {series: 'pgcarpool_backend_refusals_total{instance="healthy",reason="timeout"}', values: 3x120}
      - {series: 'pgcarpool_parked_seconds_bucket{instance="healthy",le="0.064"}', values: 0+1000x120}
      - {series: 'pgcarpool_parked_seconds_bucket{instance="healthy",le="+Inf"}', values: 0+1001x120}

      - {series: 'up{job="pgcarpool",instance="dead"}', values: 0x120}
      - {series: 'pgcarpool_ready{instance="paused"}', values: 0x120}
      - {series: 'pgcarpool_upstream_ready{instance="paused",upstream="default"}', values: 0x120}
      - {series: 'pgcarpool_ready{instance="no-standby"}', values: 1x120}
      - {series: 'pgcarpool_upstream_ready{instance="no-standby",upstream="reads"}', values: 0x120}
      - {series: 'pgcarpool_inserts_total{instance="unsure",outcome="uncertain"}', values: 0x110 1x9}
      - {series: 'pgcarpool_sessions_broken_total{instance="unsure-alone",reason="uncertain"}', values: 0x110 1x9}
      - {series: 'pgcarpool_connections_refused_total{instance="full",reason="max_clients"}', values: 0+1x120}
      - {series: 'pgcarpool_backend_refusals_total{instance="starved",reason="timeout"}', values: 0+1x120}
      - {series: 'pgcarpool_parked_seconds_bucket{instance="behind",le="0.128"}', values: 0+95x120}
      - {series: 'pgcarpool_parked_seconds_bucket{instance="behind",le="+Inf"}', values: 0+100x120}
      - {series: 'pgcarpool_flush_seconds_bucket{instance="slow",le="0.128"}', values: 0+95x120}
      - {series: 'pgcarpool_flush_seconds_bucket{instance="slow",le="+Inf"}', values: 0+100x120}
      - {series: 'pgcarpool_inserts_total{instance="passing",outcome="merged"}', values: 0+100x120}
      - {series: 'pgcarpool_inserts_total{instance="passing",outcome="passed"}', values: 0+9000x120}
      - {series: 'pgcarpool_last_reload_ok{instance="stale"}', values: 0x120}
      - {series: 'pgcarpool_panics_total{instance="buggy"}', values: 0x110 1x9}
      - {series: 'pgcarpool_log_lines_dropped_total{instance="unread"}', values: 0x110 1x9}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="PgcarpoolNotReady",instance="dead"}', value: 1}
          - {labels: '{alertname="PgcarpoolNotReady",instance="paused"}', value: 1}
          - {labels: '{alertname="PgcarpoolUpstreamNotReady",instance="no-standby"}', value: 1}
          - {labels: '{alertname="PgcarpoolUncertainInserts",instance="unsure"}', value: 1}
          - {labels: '{alertname="PgcarpoolUncertainInserts",instance="unsure-alone"}', value: 1}
          - {labels: '{alertname="PgcarpoolRefusingClients",instance="full"}', value: 1}
          - {labels: '{alertname="PgcarpoolOutOfBackends",instance="starved"}', value: 1}
          - {labels: '{alertname="PgcarpoolRowsWaiting",instance="behind"}', value: 1}
          - {labels: '{alertname="PgcarpoolSlowFlushes",instance="slow"}', value: 1}
          - {labels: '{alertname="PgcarpoolInsertsNotMerged",instance="passing"}', value: 1}
          - {labels: '{alertname="PgcarpoolReloadFailed",instance="stale"}', value: 1}
          - {labels: '{alertname="PgcarpoolPanic",instance="buggy"}', value: 1}
          - {labels: '{alertname="PgcarpoolLogDropped",instance="unread"}', value: 1}
