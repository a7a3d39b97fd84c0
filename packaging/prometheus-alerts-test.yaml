# Run with: promtool test rules packaging/prometheus-alerts-test.yaml
# The intervals are Prometheus's defaults. Each check lists all firing alerts, so an instance that it omits must have none.
rule_files: [prometheus-alerts.yaml]
evaluation_interval: 1m
tests:
  - name: a node is down for longer than a restart
    interval: 1m
    input_series:
      - {series: 'up{job="tutti",instance="down"}', values: '0x10'}
      - {series: 'up{job="tutti",instance="restarted"}', values: '1 1 1 1 0 0 1'}
    promql_expr_test:
      - expr: &firing 'count by (alertname, instance) (ALERTS{alertstate="firing"})'
        eval_time: 1m
        exp_samples: []
      - expr: *firing
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="TuttiNodeDown",instance="down"}', value: 1}
    alert_rule_test:
      - alertname: TuttiNodeDown
        eval_time: 5m
        exp_alerts:
          - exp_labels: {job: tutti, instance: down, severity: warning}
            exp_annotations:
              summary: 'The node does not answer. Restart, replace or remove it.'
              runbook: docs/operate/runbook/node-down.md

  - name: a quorum is lost in the view of every node
    interval: 1m
    input_series:
      - {series: 'tutti_quorum_unavailable_ratio{job="tutti",instance="a",keyspace="zolt"}', values: '1x10'}
      - {series: 'tutti_quorum_unavailable_ratio{job="tutti",instance="b",keyspace="zolt"}', values: '0x4 0.5x5'}
    promql_expr_test:
      - expr: *firing
        eval_time: 4m
        exp_samples: []
      - expr: *firing
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="TuttiQuorumLost"}', value: 1}

  - name: a transfer stalls
    interval: 1m
    input_series:
      - {series: 'tutti_move_stalled{job="tutti",instance="move"}', values: '1x20'}
      - {series: 'tutti_move_stalled{job="tutti",instance="catch-up"}', values: '0x20'}
      - {series: 'tutti_catch_up_stalled{job="tutti",instance="catch-up"}', values: '1x20'}
      - {series: 'tutti_catch_up_stalled{job="tutti",instance="healthy"}', values: '0x20'}
    promql_expr_test:
      - expr: *firing
        eval_time: 9m
        exp_samples: []
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="TuttiTransferStalled",instance="move"}', value: 1}
          - {labels: '{alertname="TuttiTransferStalled",instance="catch-up"}', value: 1}

  - name: reads are slow
    interval: 1m
    input_series:
      - {series: 'tutti_request_duration_seconds_bucket{job="tutti",instance="slow",kind="read",le="0.005"}', values: '0+900x20'}
      - {series: 'tutti_request_duration_seconds_bucket{job="tutti",instance="slow",kind="read",le="0.01"}', values: '0+1000x20'}
      - {series: 'tutti_request_duration_seconds_bucket{job="tutti",instance="slow",kind="read",le="+Inf"}', values: '0+1000x20'}
      - {series: 'tutti_request_duration_seconds_bucket{job="tutti",instance="healthy",kind="read",le="0.005"}', values: '0+995x20'}
      - {series: 'tutti_request_duration_seconds_bucket{job="tutti",instance="healthy",kind="read",le="0.01"}', values: '0+1000x20'}
      - {series: 'tutti_request_duration_seconds_bucket{job="tutti",instance="healthy",kind="read",le="+Inf"}', values: '0+1000x20'}
      - {series: 'tutti_request_duration_seconds_bucket{job="tutti",instance="schema",kind="other",le="0.005"}', values: '0x20'}
      - {series: 'tutti_request_duration_seconds_bucket{job="tutti",instance="schema",kind="other",le="0.01"}', values: '0+1000x20'}
      - {series: 'tutti_request_duration_seconds_bucket{job="tutti",instance="schema",kind="other",le="+Inf"}', values: '0+1000x20'}
    promql_expr_test:
      - expr: *firing
        eval_time: 4m
        exp_samples: []
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="TuttiLatencyHigh",instance="slow"}', value: 1}

  - name: requests fail, but not in one burst or by their own fault
    interval: 1m
    input_series:
      - {series: 'tutti_request_errors_total{job="tutti",instance="timeouts",error="write_timeout"}', values: '0+20x20'}
      - {series: 'tutti_request_duration_seconds_count{job="tutti",instance="timeouts",kind="write"}', values: '0+10000x20'}
      - {series: 'tutti_request_errors_total{job="tutti",instance="refusals",error="is_bootstrapping"}', values: '0+20x20'}
      - {series: 'tutti_request_duration_seconds_count{job="tutti",instance="refusals",kind="write"}', values: '0x20'}
      - {series: 'tutti_request_errors_total{job="tutti",instance="rare",error="unavailable"}', values: '0+5x20'}
      - {series: 'tutti_request_duration_seconds_count{job="tutti",instance="rare",kind="write"}', values: '0+10000x20'}
      - {series: 'tutti_request_errors_total{job="tutti",instance="invalid",error="invalid"}', values: '0+5000x20'}
      - {series: 'tutti_request_duration_seconds_count{job="tutti",instance="invalid",kind="write"}', values: '0+10000x20'}
      - {series: 'tutti_request_errors_total{job="tutti",instance="burst",error="overloaded"}', values: '0x6 5000x13'}
      - {series: 'tutti_request_duration_seconds_count{job="tutti",instance="burst",kind="write"}', values: '0+10000x20'}
    promql_expr_test:
      - expr: *firing
        eval_time: 2m
        exp_samples: []
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="TuttiRequestsFail",instance="timeouts"}', value: 1}
          - {labels: '{alertname="TuttiRequestsFail",instance="refusals"}', value: 1}

  - name: repair is behind, and tombstones accumulate
    interval: 1m
    input_series:
      - {series: 'tutti_repair_lag_seconds{job="tutti",instance="behind"}', values: '0+60x130'}
      - {series: 'tutti_tombstones{job="tutti",instance="behind"}', values: '0+100x130'}
      - {series: 'tutti_repair_lag_seconds{job="tutti",instance="healthy"}', values: '5x130'}
      - {series: 'tutti_tombstones{job="tutti",instance="healthy"}', values: '0+100x130'}
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples: []
      - expr: *firing
        eval_time: 11m
        exp_samples:
          - {labels: '{alertname="TuttiRepairLagHigh",instance="behind"}', value: 1}
      - expr: *firing
        eval_time: 125m
        exp_samples:
          - {labels: '{alertname="TuttiRepairLagHigh",instance="behind"}', value: 1}
          - {labels: '{alertname="TuttiTombstonesAccumulate",instance="behind"}', value: 1}

  - name: ranges stay unready
    interval: 1m
    input_series:
      - {series: 'tutti_unready_ranges{job="tutti",instance="unready"}', values: '8x20'}
      - {series: 'tutti_unready_ranges{job="tutti",instance="rebuilt"}', values: '8x10 0x10'}
    promql_expr_test:
      - expr: *firing
        eval_time: 14m
        exp_samples: []
      - expr: *firing
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="TuttiRangesNotReady",instance="unready"}', value: 1}

  - name: hints are dropped
    interval: 1m
    input_series:
      - {series: 'tutti_hints_dropped_total{job="tutti",instance="dropping"}', values: '0+10x20'}
      - {series: 'tutti_hints_dropped_total{job="tutti",instance="burst"}', values: '0 10x20'}
    promql_expr_test:
      - expr: *firing
        eval_time: 15m
        exp_samples: []
      - expr: *firing
        eval_time: 17m
        exp_samples:
          - {labels: '{alertname="TuttiHintsDropped",instance="dropping"}', value: 1}

  - name: one write is backdated, and one row is lost
    interval: 1m
    input_series:
      - {series: 'tutti_backdated_writes_total{job="tutti",instance="backdated"}', values: '0x2 1x70'}
      - {series: 'tutti_storage_damage_total{job="tutti",instance="damaged"}', values: '0x2 1x70'}
      - {series: 'tutti_audit_repaired_rows_total{job="tutti",instance="damaged"}', values: '0x2 1x70'}
      - {series: 'tutti_read_sample_mismatches_total{job="tutti",instance="coordinator"}', values: '0x2 1x70'}
    promql_expr_test:
      - expr: *firing
        eval_time: 2m
        exp_samples: []
      - expr: *firing
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="TuttiBackdatedWrites",instance="backdated"}', value: 1}
          - {labels: '{alertname="TuttiDiskDamaged",instance="damaged"}', value: 1}
          - {labels: '{alertname="TuttiAuditFoundLoss",instance="damaged"}', value: 1}
          - {labels: '{alertname="TuttiReplicasDiffer",instance="coordinator"}', value: 1}
      - expr: *firing
        eval_time: 70m
        exp_samples: []

  - name: import mode is left on
    interval: 1m
    input_series:
      - {series: 'tutti_import_mode_tables{job="tutti",instance="a"}', values: '1x10090'}
    promql_expr_test:
      - expr: *firing
        eval_time: 6d23h
        exp_samples: []
      - expr: *firing
        eval_time: 7d
        exp_samples:
          - {labels: '{alertname="TuttiImportModeLeftOn"}', value: 1}

  - name: compaction debt is large and grows
    interval: 1m
    input_series:
      - {series: 'tutti_compaction_debt_bytes{job="tutti",instance="growing"}', values: '20e9+1e8x70'}
      - {series: 'tutti_compaction_debt_bytes{job="tutti",instance="shrinking"}', values: '40e9-1e8x70'}
      - {series: 'tutti_compaction_debt_bytes{job="tutti",instance="small"}', values: '0+1e6x70'}
    promql_expr_test:
      - expr: *firing
        eval_time: 59m
        exp_samples: []
      - expr: *firing
        eval_time: 65m
        exp_samples:
          - {labels: '{alertname="TuttiCompactionBehind",instance="growing"}', value: 1}

  - name: a disk is nearly full or fills fast
    interval: 1m
    input_series:
      - {series: 'tutti_disk_usable_bytes{job="tutti",instance="full"}', values: '3e9x40'}
      - {series: 'tutti_storage_file_bytes{job="tutti",instance="full"}', values: '100e9x40'}
      - {series: 'tutti_disk_usable_bytes{job="tutti",instance="filling"}', values: '100e9-1e8x40'}
      - {series: 'tutti_storage_file_bytes{job="tutti",instance="filling"}', values: '100e9x40'}
      - {series: 'tutti_disk_usable_bytes{job="tutti",instance="healthy"}', values: '100e9-1e6x40'}
      - {series: 'tutti_storage_file_bytes{job="tutti",instance="healthy"}', values: '100e9x40'}
    promql_expr_test:
      - expr: *firing
        eval_time: 29m
        exp_samples: []
      - expr: *firing
        eval_time: 35m
        exp_samples:
          - {labels: '{alertname="TuttiDiskLow",instance="full"}', value: 1}
          - {labels: '{alertname="TuttiDiskLow",instance="filling"}', value: 1}

  - name: a sync hangs
    interval: 1m
    input_series:
      - {series: 'tutti_disk_sync_pending_seconds{job="tutti",instance="hung"}', values: '0 4'}
      - {series: 'tutti_disk_sync_pending_seconds{job="tutti",instance="healthy"}', values: '0 0.02'}
    promql_expr_test:
      - expr: *firing
        eval_time: 1m
        exp_samples:
          - {labels: '{alertname="TuttiDiskHung",instance="hung"}', value: 1}

  - name: a clock is off or not trusted
    interval: 1m
    input_series:
      - {series: 'tutti_clock_offset_seconds{job="tutti",instance="behind"}', values: '-0.3x5'}
      - {series: 'tutti_clock_trusted{job="tutti",instance="behind"}', values: '1x5'}
      - {series: 'tutti_clock_offset_seconds{job="tutti",instance="untrusted"}', values: '0x5'}
      - {series: 'tutti_clock_trusted{job="tutti",instance="untrusted"}', values: '0x5'}
      - {series: 'tutti_clock_offset_seconds{job="tutti",instance="healthy"}', values: '0.01x5'}
      - {series: 'tutti_clock_trusted{job="tutti",instance="healthy"}', values: '1x5'}
    promql_expr_test:
      - expr: *firing
        eval_time: 1m
        exp_samples: []
      - expr: *firing
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="TuttiClockOffset",instance="behind"}', value: 1}
          - {labels: '{alertname="TuttiClockOffset",instance="untrusted"}', value: 1}

  - name: a certificate expires in 23 days
    interval: 1m
    input_series:
      - {series: 'tutti_certificate_expiry_timestamp_seconds{job="tutti",instance="expiring"}', values: '2e6x70'}
      - {series: 'tutti_certificate_expiry_timestamp_seconds{job="tutti",instance="healthy"}', values: '3e6x70'}
    promql_expr_test:
      - expr: *firing
        eval_time: 59m
        exp_samples: []
      - expr: *firing
        eval_time: 60m
        exp_samples:
          - {labels: '{alertname="TuttiCertificateExpires",instance="expiring"}', value: 1}

  - name: open files near the limit
    interval: 1m
    input_series:
      - {series: 'process_open_fds{job="tutti",instance="crowded"}', values: '650x10'}
      - {series: 'process_max_fds{job="tutti",instance="crowded"}', values: '1000x10'}
      - {series: 'process_open_fds{job="tutti",instance="healthy"}', values: '550x10'}
      - {series: 'process_max_fds{job="tutti",instance="healthy"}', values: '1000x10'}
    promql_expr_test:
      - expr: *firing
        eval_time: 4m
        exp_samples: []
      - expr: *firing
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="TuttiOpenFilesHigh",instance="crowded"}', value: 1}

  - name: scheduled snapshots stop, and one node has never seen any
    interval: 1m
    input_series:
      - {series: 'tutti_backup_timestamp_seconds{job="tutti",instance="a"}', values: '0+60x30 1800x30'}
      - {series: 'tutti_backup_timestamp_seconds{job="tutti",instance="b"}', values: '0x60'}
      - {series: 'tutti_backup_interval_seconds{job="tutti",instance="a"}', values: '240x60'}
      - {series: 'tutti_backup_timestamp_seconds{job="unscheduled",instance="c"}', values: '0x60'}
      - {series: 'tutti_backup_interval_seconds{job="unscheduled",instance="c"}', values: '0x60'}
    promql_expr_test:
      - expr: *firing
        eval_time: 45m
        exp_samples: []
      - expr: *firing
        eval_time: 55m
        exp_samples:
          - {labels: '{alertname="TuttiBackupOld"}', value: 1}

  - name: daily snapshots stop
    interval: 1m
    input_series:
      - {series: 'tutti_snapshot_timestamp_seconds{job="tutti",instance="stopped"}', values: '0x2220'}
      - {series: 'tutti_snapshot_timestamp_seconds{job="tutti",instance="healthy"}', values: '0x1500 86400x720'}
    promql_expr_test:
      - expr: *firing
        eval_time: 36h
        exp_samples: []
      - expr: *firing
        eval_time: 37h
        exp_samples:
          - {labels: '{alertname="TuttiSnapshotOld",instance="stopped"}', value: 1}
