rule_files: [alerts.yml]
tests:
  - name: a dispute halts a healthy network in the fifth minute
    interval: 1m
    input_series:
      - { series: 'qledger_halt_seconds{instance="a"}', values: "0x4 60+60x4" }
      - { series: 'qledger_state{instance="a",state="syncing"}', values: "0x9" }
      - { series: 'qledger_disputed{instance="a"}', values: "0x4 1x4" }
      - { series: 'qledger_quorum_margin_ratio{instance="a"}', values: "0.06x4 0.023x4" }
      - { series: 'qledger_finality_age_seconds{instance="joining"}', values: "60+60x9" }
      - { series: 'qledger_state{instance="joining",state="syncing"}', values: "1x9" }
    promql_expr_test:
      - { expr: 'ALERTS{alertstate="firing"}', eval_time: 4m, exp_samples: [] }
      - expr: 'count by (alertname, instance) (ALERTS{alertstate="firing"})'
        eval_time: 8m
        exp_samples:
          - { labels: '{alertname="QledgerHalted",instance="a"}', value: 1 }
          - { labels: '{alertname="QledgerDispute",instance="a"}', value: 1 }
          - { labels: '{alertname="QledgerThinQuorumMargin",instance="a"}', value: 1 }
  - name: each of the other alerts fires for its own cause
    interval: 1m
    input_series:
      - { series: 'qledger_state{instance="diverged",state="diverged"}', values: "0x4 1x15" }
      - { series: 'qledger_last_dispute_height{instance="outvoted"}', values: "0x11 7x8" }
      - { series: 'qledger_fork_height{instance="forked"}', values: "0x4 7x15" }
      - { series: 'up{instance="down",job="qledger"}', values: "1x4 0x15" }
      - { series: 'qledger_state{instance="syncing",state="syncing"}', values: "1x20" }
      - { series: 'qledger_state{instance="abstaining",state="syncing"}', values: "0x20" }
      - { series: 'qledger_validator{instance="abstaining"}', values: "1x20" }
      - { series: 'qledger_voting{instance="abstaining"}', values: "0x20" }
      - { series: 'qledger_evidence_found_total{instance="witness"}', values: "0x4 1x15" }
      - { series: 'qledger_foreign_votes_total{instance="duplicate"}', values: "0x4 1x15" }
      - { series: 'qledger_verifier_disagreements_total{instance="verifier"}', values: "0x4 1x15" }
      - { series: 'qledger_history_conflicts_total{instance="conflict"}', values: "0x4 1x15" }
      - { series: 'qledger_api_reload_failed{instance="tokens"}', values: "0x4 1x15" }
      - { series: 'qledger_observers_reload_failed{instance="observers"}', values: "0x4 1x15" }
      - { series: 'qledger_damaged_records_total{instance="damaged"}', values: "0x4 1x15" }
      - { series: 'qledger_archive_errors_total{instance="archive"}', values: "0x4 1x15" }
    promql_expr_test:
      - { expr: 'ALERTS{alertstate="firing"}', eval_time: 4m, exp_samples: [] }
      - expr: 'count by (alertname, instance) (ALERTS{alertstate="firing"})'
        eval_time: 15m
        exp_samples:
          - { labels: '{alertname="QledgerDiverged",instance="diverged"}', value: 1 }
          - { labels: '{alertname="QledgerDispute",instance="outvoted"}', value: 1 }
          - { labels: '{alertname="QledgerFork",instance="forked"}', value: 1 }
          - { labels: '{alertname="QledgerNodeDown",instance="down"}', value: 1 }
          - { labels: '{alertname="QledgerNotVoting",instance="syncing"}', value: 1 }
          - { labels: '{alertname="QledgerNotVoting",instance="abstaining"}', value: 1 }
          - { labels: '{alertname="QledgerEquivocation",instance="witness"}', value: 1 }
          - { labels: '{alertname="QledgerDuplicateValidator",instance="duplicate"}', value: 1 }
          - { labels: '{alertname="QledgerVerifierDisagreement",instance="verifier"}', value: 1 }
          - { labels: '{alertname="QledgerConflictingHistory",instance="conflict"}', value: 1 }
          - { labels: '{alertname="QledgerReloadFailed",instance="tokens"}', value: 1 }
          - { labels: '{alertname="QledgerReloadFailed",instance="observers"}', value: 1 }
          - { labels: '{alertname="QledgerDamagedStorage",instance="damaged"}', value: 1 }
          - { labels: '{alertname="QledgerArchiveFailing",instance="archive"}', value: 1 }
  - name: an event before the first sample alerts for an hour, and a jailed validator until its pardon
    interval: 1m
    input_series:
      - { series: 'qledger_damaged_records_total{instance="new"}', values: "_x70 1x100" }
      - { series: 'qledger_uptime_seconds{instance="new"}', values: "_x70 10+60x100" }
      - { series: 'qledger_damaged_records_total{instance="restarted"}', values: "1x170" }
      - { series: 'qledger_uptime_seconds{instance="restarted"}', values: "10+60x69 10+60x100" }
      - { series: 'qledger_jailed_validators{instance="jailed"}', values: "0x69 1x50 0x50" }
    promql_expr_test:
      - { expr: 'ALERTS{alertstate="firing"}', eval_time: 65m, exp_samples: [] }
      - expr: 'count by (alertname, instance) (ALERTS{alertstate="firing"})'
        eval_time: 75m
        exp_samples:
          - { labels: '{alertname="QledgerDamagedStorage",instance="new"}', value: 1 }
          - { labels: '{alertname="QledgerDamagedStorage",instance="restarted"}', value: 1 }
          - { labels: '{alertname="QledgerEquivocation",instance="jailed"}', value: 1 }
      - { expr: 'ALERTS{alertstate="firing"}', eval_time: 135m, exp_samples: [] }
  - name: blocks that stay incomplete alert after six hours
    interval: 1m
    input_series:
      - { series: 'qledger_incomplete_blocks{instance="a"}', values: "300x400" }
    promql_expr_test:
      - { expr: 'ALERTS{alertstate="firing"}', eval_time: 5h, exp_samples: [] }
      - expr: 'count by (alertname) (ALERTS{alertstate="firing"})'
        eval_time: 370m
        exp_samples:
          - { labels: '{alertname="QledgerHistoryIncomplete"}', value: 1 }
  - name: lost blocks and a slow uploader alert, but a joiner's skipped blocks and a node without a store do not
    interval: 1m
    input_series:
      - { series: 'qledger_missing_blocks{instance="damaged"}', values: "0x9 64x390" }
      - { series: 'qledger_state{instance="damaged",state="live"}', values: "1x400" }
      - { series: 'qledger_missing_blocks{instance="repaired"}', values: "0x9 64x200 0x189" }
      - { series: 'qledger_state{instance="repaired",state="live"}', values: "1x400" }
      - { series: 'qledger_missing_blocks{instance="joiner"}', values: "0x9 90000x390" }
      - { series: 'qledger_state{instance="joiner",state="live"}', values: "0x9 1x390" }
      - { series: 'qledger_height{instance="lagging"}', values: "64+60x400" }
      - { series: 'qledger_archive_uploaded_height{instance="lagging"}', values: "64+30x400" }
      - { series: 'qledger_height{instance="current"}', values: "127+64x400" }
      - { series: 'qledger_archive_uploaded_height{instance="current"}', values: "64+64x400" }
      - { series: 'qledger_height{instance="no store"}', values: "64+60x400" }
      - { series: 'qledger_archive_uploaded_height{instance="no store"}', values: "0x400" }
    promql_expr_test:
      - { expr: 'ALERTS{alertstate="firing"}', eval_time: 2h, exp_samples: [] }
      - expr: 'count by (alertname, instance) (ALERTS{alertstate="firing"})'
        eval_time: 380m
        exp_samples:
          - { labels: '{alertname="QledgerBlocksMissing",instance="damaged"}', value: 1 }
          - { labels: '{alertname="QledgerArchiveLagging",instance="lagging"}', value: 1 }
  - name: missing payment ids alert unless they are fetched soon
    interval: 1m
    input_series:
      - { series: 'qledger_payment_ids_missing{instance="refusing"}', values: "1x15" }
      - { series: 'qledger_payment_ids_missing{instance="fetched"}', values: "1x5 0x10" }
    promql_expr_test:
      - expr: 'count by (alertname, instance) (ALERTS{alertstate="firing"})'
        eval_time: 12m
        exp_samples:
          - { labels: '{alertname="QledgerPaymentIdsMissing",instance="refusing"}', value: 1 }
  - name: a restart does not clear the halt alert, and a block does
    interval: 1m
    input_series:
      - { series: 'qledger_halt_seconds{instance="a"}', values: "0 60 stale _x4 420 0" }
    promql_expr_test:
      - expr: 'count by (alertname, instance) (ALERTS{alertstate="firing"})'
        eval_time: 5m
        exp_samples:
          - { labels: '{alertname="QledgerHalted",instance="a"}', value: 1 }
      - { expr: 'ALERTS{alertstate="firing"}', eval_time: 8m, exp_samples: [] }
  - name: a former primary raises no alert as a spare, unless it could not take the signer
    interval: 1m
    input_series:
      - { series: 'qledger_validator{instance="former"}', values: "1 0x30" }
      - { series: 'qledger_voting{instance="former"}', values: "1 0x30" }
      - { series: 'qledger_spare_ready{instance="former"}', values: "_ 1x19 0x10" }
    promql_expr_test:
      - { expr: 'ALERTS{alertstate="firing"}', eval_time: 19m, exp_samples: [] }
      - expr: 'count by (alertname, instance) (ALERTS{alertstate="firing"})'
        eval_time: 25m
        exp_samples:
          - { labels: '{alertname="QledgerSpareNotReady",instance="former"}', value: 1 }
  - name: a guard's alert names its check, also if the first scrape already has the refusal
    interval: 1m
    input_series:
      - { series: 'qledger_guard_refusals_total{instance="running",check="lock"}', values: "0 0 1x20" }
      - { series: 'qledger_guard_refusals_total{instance="running",check="input"}', values: "0x22" }
      - { series: 'qledger_guard_refusals_total{instance="started",check="header"}', values: "1x22" }
      - { series: 'qledger_guard_failures_total{instance="running"}', values: "0 0 1x20" }
      - { series: 'qledger_uptime_seconds{instance="started"}', values: "0+60x22" }
    promql_expr_test:
      - expr: 'count by (alertname, instance, check) (ALERTS{alertstate="firing"})'
        eval_time: 4m
        exp_samples:
          - { labels: '{alertname="QledgerGuardRefused",instance="running",check="lock"}', value: 1 }
          - { labels: '{alertname="QledgerGuardRefused",instance="started",check="header"}', value: 1 }
          - { labels: '{alertname="QledgerGuardFailed",instance="running"}', value: 1 }
      - { expr: 'ALERTS{alertstate="firing"}', eval_time: 20m, exp_samples: [] }
  - name: faults of one host
    interval: 1m
    input_series:
      - { series: 'qledger_state{instance="stalled",state="stalled"}', values: "0x4 1x15" }
      - { series: 'qledger_signing_failed{instance="token"}', values: "0x4 1x15" }
      - { series: 'qledger_isolated{instance="isolated"}', values: "0x4 1x15" }
      - { series: 'qledger_executor_failures_total{instance="crashed"}', values: "0x9 1x10" }
      - { series: 'qledger_executor{instance="contradicted",role="cross_check",state="contradicted"}', values: "_x5 1x15" }
      - { series: 'qledger_executor_slow{instance="slow",implementation="flat"}', values: "_x5 1x15" }
      - { series: 'qledger_validator{instance="unregistered"}', values: "1x4 0x15" }
      - { series: 'qledger_voting{instance="unregistered"}', values: "1x4 0x15" }
      - { series: 'qledger_validator{instance="observer"}', values: "0x20" }
      - { series: 'qledger_voting{instance="observer"}', values: "0x20" }
      - { series: 'qledger_clock_offset_seconds{instance="behind"}', values: "0.3x4 -0.5x15" }
      - { series: 'qledger_clock_offset_seconds{instance="ahead"}', values: "0.3x4 30x15" }
      - { series: 'qledger_clock_offset_seconds{instance="correct"}', values: "0.3x9 9 0.3 -1 0.3x7" }
    promql_expr_test:
      - { expr: 'ALERTS{alertstate="firing"}', eval_time: 4m, exp_samples: [] }
      - expr: 'count by (alertname, instance) (ALERTS{alertstate="firing"})'
        eval_time: 15m
        exp_samples:
          - { labels: '{alertname="QledgerStalled",instance="stalled"}', value: 1 }
          - { labels: '{alertname="QledgerSigningFailed",instance="token"}', value: 1 }
          - { labels: '{alertname="QledgerIsolated",instance="isolated"}', value: 1 }
          - { labels: '{alertname="QledgerExecutorFailed",instance="crashed"}', value: 1 }
          - { labels: '{alertname="QledgerExecutorFailed",instance="contradicted"}', value: 1 }
          - { labels: '{alertname="QledgerExecutorSlow",instance="slow"}', value: 1 }
          - { labels: '{alertname="QledgerNotVoting",instance="unregistered"}', value: 1 }
          - { labels: '{alertname="QledgerClockOffset",instance="behind"}', value: 1 }
          - { labels: '{alertname="QledgerClockOffset",instance="ahead"}', value: 1 }
  - name: a disk that loses 48 units a day and has 240 left is full in 5 days
    interval: 30m
    input_series:
      - { series: 'qledger_disk_available_bytes{instance="filling"}', values: "250-1x10" }
      - { series: 'qledger_disk_available_bytes{instance="checkpoints"}', values: "200 300 200 300 200 300 200 300 200 300 200" }
      - { series: 'qledger_disk_available_bytes{instance="full"}', values: "4x10" }
      - { series: 'qledger_disk_size_bytes{instance="full"}', values: "100x10" }
    promql_expr_test:
      - expr: 'count by (alertname, instance) (ALERTS{alertstate="firing"})'
        eval_time: 302m
        exp_samples:
          - { labels: '{alertname="QledgerDiskFilling",instance="filling"}', value: 1 }
          - { labels: '{alertname="QledgerDiskAlmostFull",instance="full"}', value: 1 }
    alert_rule_test:
      - alertname: QledgerDiskFilling
        eval_time: 302m
        exp_alerts:
          - exp_labels: { instance: filling, severity: warning }
            exp_annotations: { summary: The disk of data_dir will be full in 5.0 days. }
  - name: exhausted inodes, and a first backfill that has stalled
    interval: 1m
    input_series:
      - { series: 'qledger_disk_available_inodes_ratio{instance="exhausted"}', values: "0.5x70 0.04x70" }
      - { series: 'qledger_disk_available_inodes_ratio{instance="free"}', values: "0.5x140" }
      - { series: 'qledger_unfetched_blocks{instance="stalled"}', values: "900x140" }
      - { series: 'qledger_unfetched_blocks{instance="advancing"}', values: "900-5x140" }
      - { series: 'qledger_unfetched_blocks{instance="complete"}', values: "0x140" }
    promql_expr_test:
      - { expr: 'ALERTS{alertstate="firing"}', eval_time: 65m, exp_samples: [] }
      - expr: 'count by (alertname, instance) (ALERTS{alertstate="firing"})'
        eval_time: 130m
        exp_samples:
          - { labels: '{alertname="QledgerInodesAlmostExhausted",instance="exhausted"}', value: 1 }
          - { labels: '{alertname="QledgerBackfillStalled",instance="stalled"}', value: 1 }
  - name: bug 1126, a validator that reaches no quorum exports no margin
    interval: 1m
    input_series:
      - { series: 'qledger_isolated{instance="partial"}', values: "0x9" }
      - { series: 'qledger_voting{instance="partial"}', values: "1x9" }
      - { series: 'qledger_state{instance="partial",state="live"}', values: "1x9" }
      - { series: 'qledger_isolated{instance="ample"}', values: "0x9" }
      - { series: 'qledger_voting{instance="ample"}', values: "1x9" }
      - { series: 'qledger_state{instance="ample",state="live"}', values: "1x9" }
      - { series: 'qledger_isolated{instance="observer"}', values: "0x9" }
      - { series: 'qledger_voting{instance="observer"}', values: "0x9" }
      - { series: 'qledger_state{instance="observer",state="live"}', values: "1x9" }
      - { series: 'qledger_quorum_margin_ratio{instance="ample"}', values: "0.2x9" }
    promql_expr_test:
      - expr: 'count by (alertname, instance) (ALERTS{alertstate="firing"})'
        eval_time: 5m
        exp_samples:
          - { labels: '{alertname="QledgerThinQuorumMargin",instance="partial"}', value: 1 }
  - name: a certificate alerts 14 days before it expires, and a node without TLS never does
    interval: 1m
    input_series:
      - { series: 'qledger_api_certificate_expiry_timestamp_seconds{instance="soon"}', values: "1000000x5" }
      - { series: 'qledger_api_certificate_expiry_timestamp_seconds{instance="later"}', values: "2000000x5" }
      - { series: 'qledger_api_certificate_expiry_timestamp_seconds{instance="plaintext"}', values: "0x5" }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="QledgerCertificateExpiring"})
        eval_time: 2m
        exp_samples:
          - { labels: '{instance="soon"}', value: 1 }
