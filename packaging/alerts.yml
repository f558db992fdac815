# Prometheus alerting rules. Scrape the nodes under the job name "pgcarpool".
groups:
  - name: pgcarpool
    rules:
      - alert: PgcarpoolNotReady
        expr: pgcarpool_ready == 0 or up{job="pgcarpool"} == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: The node is down or paused, or can get no backend for writes. /readyz/UPSTREAM says which.

      - alert: PgcarpoolUpstreamNotReady
        expr: pgcarpool_upstream_ready == 0 and on (job, instance) pgcarpool_ready == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: Writes go on, but no standby answers, or all are further behind than max-lag.

      - alert: PgcarpoolUncertainInserts
        expr: increase(pgcarpool_sessions_broken_total{reason="uncertain"}[5m]) > 0
          or increase(pgcarpool_inserts_total{outcome="uncertain"}[5m]) > 0
        labels: {severity: page}
        annotations:
          summary: Clients got error 08007. Their rows may or may not be stored.

      - alert: PgcarpoolRefusingClients
        expr: rate(pgcarpool_connections_refused_total{reason!="draining"}[1m]) > 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: The node is full. Raise max-clients or the limit on open files, or add a node.

      - alert: PgcarpoolOutOfBackends
        expr: rate(pgcarpool_backend_refusals_total{reason=~"timeout|pin"}[1m]) > 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: Statements fail for want of a backend. See SHOW POOLS and SHOW PINS.

      - alert: PgcarpoolRowsWaiting
        expr: histogram_quantile(0.99, rate(pgcarpool_parked_seconds_bucket[5m])) > 0.1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: Rows wait over 100 ms for a flush. The database is near its limit.

      - alert: PgcarpoolSlowFlushes
        expr: histogram_quantile(0.99, rate(pgcarpool_flush_seconds_bucket[5m])) > 0.1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: Flushes take over 100 ms. Look at the database's disk, locks and standbys, and for very large rows.

      - alert: PgcarpoolInsertsNotMerged
        expr: sum without (outcome) (rate(pgcarpool_inserts_total{outcome=~"passed|replayed"}[5m])) > 100
          and sum without (outcome) (rate(pgcarpool_inserts_total{outcome=~"passed|replayed"}[5m]))
          > sum without (outcome) (rate(pgcarpool_inserts_total{outcome="merged"}[5m]))
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: Most inserts run alone. SHOW SHAPES gives the reasons.

      - alert: PgcarpoolReloadFailed
        expr: pgcarpool_last_reload_ok == 0
        labels: {severity: ticket}
        annotations:
          summary: The node still runs on its old settings, and might not start on the new ones.

      - alert: PgcarpoolPanic
        expr: increase(pgcarpool_panics_total[15m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: The node contained a bug. The log has its stack trace.

      - alert: PgcarpoolLogDropped
        expr: increase(pgcarpool_log_lines_dropped_total[15m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: Lines of the log were lost, because whatever reads standard error is stuck or too slow.
