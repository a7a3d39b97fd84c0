# Example Prometheus rules. docs/operate/runbook/README.md says what to do about each failure.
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
      - alert: TuttiQuorumLost
        expr: 'min by (keyspace) (tutti_quorum_unavailable_ratio) > 0'
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: 'Some ranges have too few live replicas for QUORUM. Start the nodes that are down.'
      - alert: TuttiTransferStalled
        expr: 'tutti_move_stalled > 0 or tutti_catch_up_stalled > 0'
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: 'A move or catch-up makes no progress. `tutti status` names the nodes that it waits for.'
      - alert: TuttiLatencyHigh
        expr: 'histogram_quantile(0.99, sum by (instance, kind, le) (rate(tutti_request_duration_seconds_bucket{kind!="other"}[5m]))) > 0.005'
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: 'p99 latency is above 5 ms.'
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
      - alert: TuttiRepairLagHigh
        expr: 'tutti_repair_lag_seconds > 300'
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: 'Copies have not been confirmed equal for five minutes. `tutti status` names the cause.'
      - alert: TuttiRangesNotReady
        expr: 'tutti_unready_ranges > 0'
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: 'The node answers no reads for some of its ranges.'
      - alert: TuttiHintsDropped
        expr: 'rate(tutti_hints_dropped_total[5m]) > 0'
        for: 15m
        labels: {severity: info}
        annotations:
          summary: 'A replica misses more writes than hints can hold. Anti-entropy will deliver them.'
      - alert: TuttiTombstonesAccumulate
        expr: 'deriv(tutti_tombstones[1h]) > 0 and tutti_repair_lag_seconds > 3600'
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: 'Tombstones cannot be purged until every replica has caught up.'
      - alert: TuttiBackdatedWrites
        expr: 'increase(tutti_backdated_writes_total[1h]) > 0'
        for: 0m
        labels: {severity: warning}
        annotations:
          summary: 'A client writes timestamps older than the grace period. A table older than that period refuses them.'
      - alert: TuttiImportModeLeftOn
        expr: 'max(tutti_import_mode_tables) > 0'
        for: 7d
        labels: {severity: warning}
        annotations:
          summary: 'A table has been in import mode for a week, and purges nothing. `tutti status` names it.'
      - alert: TuttiCompactionBehind
        expr: 'tutti_compaction_debt_bytes > 10e9 and deriv(tutti_compaction_debt_bytes[30m]) > 0'
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: 'Compaction debt is above 10 GB and growing.'
      - alert: TuttiDiskLow
        expr: 'tutti_disk_usable_bytes < 0.04 * tutti_storage_file_bytes or predict_linear(tutti_disk_usable_bytes[6h], 86400) < 0'
        for: 30m
        labels: {severity: critical}
        annotations:
          summary: 'The disk has too little room for compaction, or fills within a day.'
      - alert: TuttiDiskHung
        expr: 'tutti_disk_sync_pending_seconds > 3'
        labels: {severity: critical}
        annotations:
          summary: 'A sync hangs, so the node acknowledges no write.'
      - alert: TuttiClockOffset
        expr: 'abs(tutti_clock_offset_seconds) > 0.25 or tutti_clock_trusted == 0'
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: 'The clock differs from the peers. At cluster.max_clock_offset the node stops coordinating.'
      - alert: TuttiAuditFoundLoss
        expr: 'increase(tutti_audit_repaired_rows_total[1h]) > 0'
        for: 0m
        labels: {severity: critical}
        annotations:
          summary: 'The audit restored rows that this replica had lost. Check its disk.'
      - alert: TuttiReplicasDiffer
        expr: 'increase(tutti_read_sample_mismatches_total[1h]) > 0'
        for: 0m
        labels: {severity: critical}
        annotations:
          summary: 'A sampled read found replicas that differ although repair considered them equal. Run `tutti repair --full`, and check their disks. The log names them.'
      - alert: TuttiCertificateExpires
        expr: 'tutti_certificate_expiry_timestamp_seconds - time() < 30 * 86400'
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: 'The certificate expires within 30 days. Renew it with `tutti init`.'
      - alert: TuttiOpenFilesHigh
        expr: 'process_open_fds{job="tutti"} > 0.6 * process_max_fds'
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: 'At 70% of its open files the node refuses new clients. Raise `ulimit -n`.'
      - alert: TuttiBackupOld
        expr: 'time() - max by (job) (tutti_backup_timestamp_seconds) > 2 * max by (job) (tutti_backup_interval_seconds > 0)'
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: 'No scheduled snapshot has completed for over two intervals. See the warnings of `tutti status`.'
      - alert: TuttiSnapshotOld
        expr: 'time() - tutti_snapshot_timestamp_seconds > 36 * 3600'
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: 'The last complete snapshot is over 36 hours old. Check the job that runs `tutti snapshot --metrics-file`.'
