rule_files: [alerts.yml]
tests:
  - name: a dispute halts a healthy network in the fifth minute
    interval: 1m
    input_series:
      - { series: 'qledger_finality_age_seconds{instance="a"}', values: "1x4 60+60x4" }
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
      - { series: 'qledger_abstaining{instance="abstaining"}', values: "1x20" }
      - { series: 'qledger_evidence_found_total{instance="witness"}', values: "0x4 1x15" }
      - { series: 'qledger_foreign_votes_total{instance="duplicate"}', values: "0x4 1x15" }
      - { series: 'qledger_history_conflicts_total{instance="conflict"}', values: "0x4 1x15" }
      - { series: 'qledger_damaged_records_total{instance="damaged"}', values: "0x4 1x15" }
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
          - { labels: '{alertname="QledgerConflictingHistory",instance="conflict"}', value: 1 }
          - { labels: '{alertname="QledgerDamagedStorage",instance="damaged"}', value: 1 }
