# Prometheus rules. docs/operating/runbooks.md says what to do about each.
groups:
  - name: tessera
    rules:
      - alert: TesseraNodeNotReady
        expr: tessera_ready == 0 or up{job="tessera"} == 0
        for: 2m
      - alert: TesseraHistoryLost
        expr: max(tessera_lost_history) > 0
      - alert: TesseraBatchLost
        expr: max by (batch) (tessera_lost_batch) > 0
        for: 1m
        annotations:
          summary: >-
            No node has batch {{ $labels.batch }}. Start a node that has a copy, send the batch again under its id,
            `tessera restore` a backup into the cluster, or `tessera withdraw` the batch.
      - alert: TesseraFilesShortOfCopies
        expr: max(tessera_under_replicated_files) > 0
        for: 10m
      - alert: TesseraCatalogDamaged
        expr: increase(tessera_catalog_repairs_total[1h]) > 0 or tessera_catalog_damaged_files > 0
      - alert: TesseraCatalogFillingUp
        expr: max(tessera_catalog_bytes / tessera_catalog_room_bytes) > 0.75
      - alert: TesseraDiskFillingUp
        expr: tessera_disk_room_bytes < 10e9
        for: 5m
      - alert: TesseraNewContradictions
        expr: max(tessera_new_contradictions) > 0
      - alert: TesseraPurgeUnfinished
        expr: max(tessera_unfinished_purge) > 0
      - alert: TesseraArchiveBehind
        expr: max(tessera_archive_lag_seconds) > 60
      - alert: TesseraRunStalled
        expr: max(tessera_run_in_progress) == 1 and max(changes(tessera_run_round[5m]) + changes(tessera_version[5m])) == 0
        for: 15m
      - alert: TesseraRunKeepsRestarting
        expr: max(tessera_run_lost_seconds) > 120
      - alert: TesseraVersionOld
        expr: >
          max(tessera_pending_batches + tessera_pending_withdrawals + tessera_pending_rules) > 0
          unless max(changes(tessera_version[5m])) > 0
        for: 26h
