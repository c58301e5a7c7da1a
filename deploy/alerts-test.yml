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
