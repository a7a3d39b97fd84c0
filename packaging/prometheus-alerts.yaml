# Example Prometheus rules. Each runbook annotation is the path of the alert's page in the release archive.
# A range spans at least five minutes, because rate() needs two samples and Prometheus scrapes once a minute by default.
groups:
  - name: tutti
    rules:
      - alert: TuttiNodeDown
        expr: 'up{job="tutti"} == 0'
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: 'The node does not answer. Restart, replace or remove it.'
          runbook: docs/operate/runbook/node-down.md
      - alert: TuttiQuorumLost
        expr: 'min by (keyspace) (tutti_quorum_unavailable_ratio) > 0'
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: 'Some ranges have too few live replicas for QUORUM. Start the nodes that are down.'
          runbook: docs/operate/runbook/quorum-lost.md
      - alert: TuttiTransferStalled
        expr: 'tutti_move_stalled > 0 or tutti_catch_up_stalled > 0'
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: 'A move or catch-up makes no progress. `tutti status` names the nodes that it waits for.'
          runbook: docs/operate/runbook/move-stalled.md
      - alert: TuttiLatencyHigh
        expr: 'histogram_quantile(0.99, sum by (instance, kind, le) (rate(tutti_request_duration_seconds_bucket{kind!="other"}[5m]))) > 0.005'
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: 'p99 latency is above 5 ms.'
          runbook: docs/operate/runbook/high-latency.md
      - alert: TuttiRequestsFail
        # The second condition ends the alert with the failures, which stay in the range for five minutes.
        expr: >-
          sum by (instance) (rate(tutti_request_errors_total{error=~"unavailable|overloaded|is_bootstrapping|server_error|.*_timeout|read_failure|write_failure"}[5m]))
          > 0.001 * sum by (instance) (rate(tutti_request_duration_seconds_count[5m]))
          and sum by (instance) (irate(tutti_request_errors_total{error=~"unavailable|overloaded|is_bootstrapping|server_error|.*_timeout|read_failure|write_failure"}[5m])) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: 'More than 0.1% of the requests fail.'
          runbook: docs/operate/runbook/requests-fail.md
      - alert: TuttiRepairLagHigh
        expr: 'tutti_repair_lag_seconds > 300'
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: 'Replicas have not been confirmed equal for five minutes. `tutti status` names the cause.'
          runbook: docs/operate/runbook/repair-lag.md
      - alert: TuttiRangesNotReady
        expr: 'tutti_unready_ranges > 0'
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: 'The node answers no reads for some of its ranges.'
          runbook: docs/operate/runbook/ranges-not-ready.md
      - alert: TuttiHintsDropped
        expr: 'rate(tutti_hints_dropped_total[5m]) > 0'
        for: 15m
        labels: {severity: info}
        annotations:
          summary: 'A replica misses more writes than hints can hold. Anti-entropy will deliver them.'
          runbook: docs/operate/runbook/repair-lag.md
      - alert: TuttiTombstonesAccumulate
        expr: 'deriv(tutti_tombstones[1h]) > 0 and tutti_repair_lag_seconds > 3600'
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: 'Tombstones cannot be purged until every replica has caught up.'
          runbook: docs/operate/runbook/repair-lag.md
      - alert: TuttiBackdatedWrites
        expr: 'increase(tutti_backdated_writes_total[1h]) > 0'
        for: 0m
        labels: {severity: warning}
        annotations:
          summary: 'A client writes timestamps older than the grace period. A table older than that period refuses them.'
          runbook: docs/operate/runbook/old-timestamps.md
      - alert: TuttiImportModeLeftOn
        expr: 'max(tutti_import_mode_tables) > 0'
        for: 7d
        labels: {severity: warning}
        annotations:
          summary: 'A table has been in import mode for a week, and purges nothing. `tutti status` names it.'
          runbook: docs/operate/runbook/old-timestamps.md
      - alert: TuttiCompactionBehind
        expr: 'tutti_compaction_debt_bytes > 10e9 and deriv(tutti_compaction_debt_bytes[30m]) > 0'
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: 'Compaction debt is above 10 GB and growing.'
          runbook: docs/operate/runbook/compaction-behind.md
      - alert: TuttiDiskLow
        expr: 'tutti_disk_usable_bytes < 0.04 * tutti_storage_file_bytes or predict_linear(tutti_disk_usable_bytes[6h], 86400) < 0'
        for: 30m
        labels: {severity: critical}
        annotations:
          summary: 'The disk has too little room for compaction, or fills within a day.'
          runbook: docs/operate/runbook/full-disk.md
      - alert: TuttiDiskDamaged
        expr: 'increase(tutti_storage_damage_total[1h]) > 0'
        labels: {severity: warning}
        annotations:
          summary: 'The node found damaged data, which it rebuilds by itself. Check its disk.'
          runbook: docs/operate/runbook/damaged-disk.md
      - alert: TuttiDiskHung
        expr: 'tutti_disk_sync_pending_seconds > 3'
        labels: {severity: critical}
        annotations:
          summary: 'A sync hangs, so the node acknowledges no write.'
          runbook: docs/operate/runbook/hung-disk.md
      - alert: TuttiClockOffset
        expr: 'abs(tutti_clock_offset_seconds) > 0.25 or tutti_clock_trusted == 0'
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: 'The clock differs from the peers. At cluster.max_clock_offset the node stops coordinating.'
          runbook: docs/operate/runbook/wrong-clock.md
      - alert: TuttiAuditFoundLoss
        expr: 'increase(tutti_audit_repaired_rows_total[1h]) > 0'
        for: 0m
        labels: {severity: critical}
        annotations:
          summary: 'The audit restored rows that this replica had lost. Check its disk.'
          runbook: docs/operate/runbook/replicas-differ.md
      - alert: TuttiReplicasDiffer
        expr: 'increase(tutti_read_sample_mismatches_total[1h]) > 0'
        for: 0m
        labels: {severity: critical}
        annotations:
          summary: 'A sampled read found replicas that differ although repair considered them equal. Run `tutti repair --full`, and check their disks. The log names them.'
          runbook: docs/operate/runbook/replicas-differ.md
      - alert: TuttiCertificateExpires
        expr: 'tutti_certificate_expiry_timestamp_seconds - time() < 30 * 86400'
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: 'The certificate expires within 30 days. Renew it with `tutti init`.'
          runbook: docs/operate/runbook/certificate-expires.md
      - alert: TuttiOpenFilesHigh
        expr: 'process_open_fds{job="tutti"} > 0.6 * process_max_fds'
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: 'At 70% of its open files the node refuses new clients. Raise `ulimit -n`.'
          runbook: docs/operate/runbook/connections-refused.md
      - alert: TuttiBackupOld
        expr: 'time() - max by (job) (tutti_backup_timestamp_seconds) > 2 * max by (job) (tutti_backup_interval_seconds > 0)'
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: 'No scheduled snapshot has completed for over two intervals. See the warnings of `tutti status`.'
          runbook: docs/operate/runbook/backup-old.md
      - alert: TuttiSnapshotOld
        expr: 'time() - tutti_snapshot_timestamp_seconds > 36 * 3600'
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: 'The last complete snapshot is over 36 hours old. Check the job that runs `tutti snapshot --metrics-file`.'
          runbook: docs/operate/runbook/backup-old.md
