# Prometheus alert rules for a scrape job named qledger. Test them with `promtool test rules deploy/alerts-test.yml`.
groups:
  - name: qledger
    rules:
      # A diverged node does not report the halted state, so this uses the age of the last block.
      - alert: QledgerHalted
        expr: qledger_finality_age_seconds > 15 unless ignoring(state) qledger_state{state="syncing"} == 1
        labels: { severity: critical }
        annotations:
          summary: No block is being finalized. Follow docs/halt-runbook.md.
      - alert: QledgerFork
        expr: qledger_fork_height > 0
        labels: { severity: critical }
        annotations:
          summary: Two conflicting blocks were finalized, and this node has stopped. Follow docs/halt-runbook.md.
      - alert: QledgerDispute
        expr: qledger_disputed == 1 or delta(qledger_last_dispute_height[10m]) > 0
        labels: { severity: critical }
        annotations:
          summary: Executors disagree about a block. Run `qledger dispute` now, while its parent state is stored.
      - alert: QledgerDiverged
        expr: qledger_state{state="diverged"} == 1
        labels: { severity: critical }
        annotations:
          summary: This node's executor contradicted a certificate. It does not vote until `qledger swap`.
      # At 62/20/11/7 the margin is 6% with everyone connected, and at most 3.7% with one implementation away.
      - alert: QledgerThinQuorumMargin
        expr: qledger_quorum_margin_ratio < 0.04
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: The loss of under 4% more stake halts finality. See `qledger quorum analyze`.
      - alert: QledgerNodeDown
        expr: up{job="qledger"} == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: The node does not answer.
      - alert: QledgerNotVoting
        expr: qledger_state{state="syncing"} == 1 or ignoring(state) qledger_abstaining == 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: The node has been syncing or abstaining for 10 minutes.
      - alert: QledgerEquivocation
        expr: increase(qledger_evidence_found_total[1h]) > 0
        labels: { severity: warning }
        annotations:
          summary: A validator signed conflicting messages. See `qledger evidence list`.
      - alert: QledgerDuplicateValidator
        expr: increase(qledger_foreign_votes_total[1h]) > 0
        labels: { severity: critical }
        annotations:
          summary: Another process has voted with this validator's key. Stop it, or rotate the key.
      - alert: QledgerConflictingHistory
        expr: increase(qledger_history_conflicts_total[1h]) > 0
        labels: { severity: critical }
        annotations:
          summary: A peer holds another certified history. Compare `qledger header` with the other operators.
      - alert: QledgerDamagedStorage
        expr: increase(qledger_damaged_records_total[1h]) > 0
        labels: { severity: warning }
        annotations:
          summary: A stored record failed its checksum. Check the disk.
