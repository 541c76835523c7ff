# For `promtool test rules`: each alert stays quiet at first, and fires once its cause has lasted.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - { series: tessera_ready, values: 1x30 0x30 }
      - { series: tessera_lost_history, values: 0x30 2x30 }
      - { series: 'tessera_lost_batch{batch="genes"}', values: _x31 1x30 }
      - { series: tessera_under_replicated_files, values: 0x30 3x30 }
      - { series: tessera_catalog_repairs_total, values: 0x30 1x30 }
      - { series: tessera_catalog_bytes, values: 70x30 80x30 }
      - { series: tessera_catalog_room_bytes, values: 100x61 }
      - { series: tessera_disk_room_bytes, values: 20e9x30 1e9x30 }
      - { series: tessera_new_contradictions, values: 0x30 2x30 }
      - { series: tessera_unfinished_purge, values: 0x30 1x30 }
      - { series: tessera_archive_lag_seconds, values: 7x30 60+60x30 }
      - { series: tessera_run_in_progress, values: 1x60 }
      - { series: tessera_run_round, values: 0+1x30 30x30 }
      - { series: tessera_run_lost_seconds, values: 0x10 5x19 1200x30 }
      - { series: tessera_version, values: 7x60 }
      - { series: 'tessera_source_overdue{source="x:lab"}', values: 0x30 1x30 }
      - { series: 'tessera_refused_draft{draft="night"}', values: _x31 1x30 }
      - { series: tessera_unsettled_releases_total, values: 0x30 1x30 }
      - { series: tessera_conflicts, values: 0x30 2x30 }
    promql_expr_test:
      - { eval_time: 30m, expr: ALERTS, exp_samples: [] }
      - eval_time: 60m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples:
          - { labels: '{alertname="TesseraNodeNotReady"}', value: 1 }
          - { labels: '{alertname="TesseraHistoryLost"}', value: 1 }
          - { labels: '{alertname="TesseraBatchLost"}', value: 1 }
          - { labels: '{alertname="TesseraFilesShortOfCopies"}', value: 1 }
          - { labels: '{alertname="TesseraCatalogDamaged"}', value: 1 }
          - { labels: '{alertname="TesseraCatalogFillingUp"}', value: 1 }
          - { labels: '{alertname="TesseraDiskFillingUp"}', value: 1 }
          - { labels: '{alertname="TesseraNewContradictions"}', value: 1 }
          - { labels: '{alertname="TesseraPurgeUnfinished"}', value: 1 }
          - { labels: '{alertname="TesseraArchiveBehind"}', value: 1 }
          - { labels: '{alertname="TesseraRunStalled"}', value: 1 }
          - { labels: '{alertname="TesseraRunKeepsRestarting"}', value: 1 }
          - { labels: '{alertname="TesseraSourceOverdue"}', value: 1 }
          - { labels: '{alertname="TesseraDraftRefused"}', value: 1 }
          - { labels: '{alertname="TesseraReleaseUnsettled"}', value: 1 }
          - { labels: '{alertname="TesseraCorrectionsConflict"}', value: 1 }

  - name: a change waits for 26 hours, in a cluster that has never published or has long been idle
    interval: 1m
    input_series:
      - { series: tessera_version, values: 0x3400 }
      - { series: tessera_version_published_timestamp_seconds, values: 0x3400 }
      - { series: tessera_pending_batches, values: 0x3400 }
      - { series: tessera_pending_withdrawals, values: 0x1800 1x1600 }
      - { series: tessera_pending_rules, values: 0x3400 }
    alert_rule_test:
      - { eval_time: 55h, alertname: TesseraVersionOld, exp_alerts: [] }
      - eval_time: 56h10m
        alertname: TesseraVersionOld
        exp_alerts: [exp_annotations: { runbook: "docs/operating/runbooks.md#tesseraversionold" }]

  - name: a busy cluster always has a run in progress and changes waiting
    interval: 1m
    input_series:
      - { series: tessera_version, values: 0+100x1700 }
      - { series: tessera_run_in_progress, values: 1x1700 }
      - { series: tessera_run_round, values: 0x1700 }
      - { series: tessera_pending_batches, values: 3x1700 }
      - { series: tessera_pending_withdrawals, values: 0x1700 }
      - { series: tessera_pending_rules, values: 0x1700 }
    promql_expr_test:
      - { eval_time: 0m, expr: 'ALERTS{alertstate="firing"}', exp_samples: [] }
      - { eval_time: 28h, expr: ALERTS, exp_samples: [] }
