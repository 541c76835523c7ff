# Prometheus rules. Each names its runbook, by a path in tessera's repository.
groups:
  - name: tessera
    rules:
      - alert: TesseraNodeNotReady
        expr: tessera_ready == 0 or up{job="tessera"} == 0
        for: 2m
        annotations:
          runbook: docs/operating/runbooks.md#tesseranodenotready
      - alert: TesseraHistoryLost
        expr: max(tessera_lost_history) > 0
        annotations:
          runbook: docs/operating/lost-history.md
      - alert: TesseraBatchLost
        expr: max by (batch) (tessera_lost_batch) > 0
        for: 1m
        annotations:
          summary: >-
            No node has batch {{ $labels.batch }}. Start a node that has a copy, send the batch again under its id,
            `tessera restore` a backup into the cluster, or `tessera withdraw` the batch.
          runbook: docs/operating/runbooks.md#no-node-has-
      - alert: TesseraFilesShortOfCopies
        expr: max(tessera_under_replicated_files) > 0
        for: 10m
        annotations:
          runbook: docs/operating/runbooks.md#-files-are-short-of-copies
      - alert: TesseraCatalogDamaged
        expr: increase(tessera_catalog_repairs_total[1h]) > 0 or tessera_catalog_damaged_files > 0
        annotations:
          runbook: docs/operating/runbooks.md#-is-damaged-and-cannot-be-written-again
      - alert: TesseraCatalogFillingUp
        expr: max(tessera_catalog_bytes / tessera_catalog_room_bytes) > 0.75
        annotations:
          runbook: docs/operating/runbooks.md#too-many-batches-wait-for-a-run
      - alert: TesseraDiskFillingUp
        expr: tessera_disk_room_bytes < 10e9 or min_over_time(tessera_disk_short[6h]) == 1
        for: 5m
        annotations:
          runbook: docs/operating/runbooks.md#tesseradiskfillingup
      - alert: TesseraNewContradictions
        expr: max(tessera_new_contradictions) > 0
        annotations:
          runbook: docs/operating/runbooks.md#tesseranewcontradictions
      - alert: TesseraPurgeUnfinished
        expr: max(tessera_unfinished_purge) > 0
        annotations:
          runbook: docs/operating/runbooks.md#a-purge-has-stopped-and-erased-nothing
      - alert: TesseraArchiveBehind
        expr: max(tessera_archive_lag_seconds) > 60
        annotations:
          runbook: docs/operating/runbooks.md#the-last-try-failed-
      - alert: TesseraRunStalled
        expr: max(tessera_run_in_progress) == 1 and max(changes(tessera_run_round[5m]) + changes(tessera_version[5m])) == 0
        for: 15m
        annotations:
          runbook: docs/operating/runbooks.md#tesserarunstalled
      - alert: TesseraRunKeepsRestarting
        expr: max(tessera_run_lost_seconds) > 120
        annotations:
          runbook: docs/operating/runbooks.md#tesserarunkeepsrestarting
      - alert: TesseraVersionOld
        expr: >
          max(tessera_pending_batches + tessera_pending_withdrawals + tessera_pending_rules) > 0
          unless max(changes(tessera_version[5m])) > 0
        for: 26h
        annotations:
          runbook: docs/operating/runbooks.md#tesseraversionold
      - alert: TesseraDatasetFailed
        expr: max(tessera_failed_datasets) > 0
        annotations:
          runbook: docs/operating/runbooks.md#tesseradatasetfailed
      - alert: TesseraSourceOverdue
        expr: max by (source) (tessera_source_overdue) > 0
        annotations:
          runbook: docs/operating/runbooks.md#tesserasourceoverdue
      - alert: TesseraDraftRefused
        expr: max by (draft) (tessera_refused_draft) > 0
        for: 15m
        annotations:
          runbook: docs/operating/runbooks.md#tesseradraftrefused
      - alert: TesseraReleaseUnsettled
        expr: sum(increase(tessera_unsettled_releases_total[12h])) > 0
        annotations:
          runbook: docs/operating/runbooks.md#tesserareleaseunsettled
      - alert: TesseraCorrectionsConflict
        expr: max(tessera_conflicts) > 0
        annotations:
          runbook: docs/operating/runbooks.md#tesseracorrectionsconflict
