# Prometheus alert rules for a scrape job named qledger. Test them with `promtool test rules deploy/alerts-test.yml`.
# `increase` misses an event before a process's first sample, so each rule with it also tests for a counter that is new.
groups:
  - name: qledger
    rules:
      # A node that is down, starting, stalled or isolated has no such series, so its last value stands.
      - alert: QledgerHalted
        expr: last_over_time(qledger_halt_seconds[10m]) > 15
        labels: { severity: critical }
        annotations:
          summary: No block is being finalized. Follow docs/operating/halt-runbook.md.
      - alert: QledgerStalled
        expr: qledger_state{state="stalled"} == 1
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: The node is blocked, and neither votes nor knows the network's state. Check its disk and signer.
      - alert: QledgerSigningFailed
        expr: qledger_signing_failed == 1
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: The validator's key fails or its signer does not answer. The node's log has the cause.
      - alert: QledgerIsolated
        expr: qledger_isolated == 1
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: The node gets no blocks and reaches too few validators. Check its connections, and ask another node.
      - alert: QledgerFork
        expr: qledger_fork_height > 0
        labels: { severity: critical }
        annotations:
          summary: Two conflicting blocks were finalized, and this node has stopped. Follow docs/operating/recovery.md.
      - alert: QledgerDispute
        expr: qledger_disputed == 1 or delta(qledger_last_dispute_height[10m]) > 0
        labels: { severity: critical }
        annotations:
          summary: Executors disagree about a block. Run `qledger dispute`, as docs/operating/halt-runbook.md describes.
      - alert: QledgerDiverged
        expr: qledger_state{state="diverged"} == 1
        labels: { severity: critical }
        annotations:
          summary: This node's executor contradicted a certificate. It does not vote until `qledger swap`.
      # At 62/20/11/7 the margin is 6% with everyone connected, and at most 3.7% with one implementation away.
      - alert: QledgerThinQuorumMargin
        # A live validator that reaches no quorum exports no margin.
        expr: >-
          qledger_quorum_margin_ratio < 0.04
          or (qledger_isolated == 0 and qledger_voting == 1 and ignoring (state) qledger_state{state="live"} == 1
          unless qledger_quorum_margin_ratio)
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
      # The range covers a validator that restarts with an unregistered key, and so becomes an observer.
      - alert: QledgerNotVoting
        expr: >-
          (qledger_voting == 0 and max_over_time(qledger_validator[1d]) == 1 unless qledger_spare_ready)
          or max without (state) (qledger_state{state="syncing"}) == 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: The node has been syncing or not voting for 10 minutes. See `qledger status`, and check key_path after a rotation.
      - alert: QledgerSpareNotReady
        expr: qledger_spare_ready == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: The spare could not take the signer. `qledger status` at that node has the cause.
      - alert: QledgerExecutorFailed
        expr: >-
          increase(qledger_executor_failures_total[10m]) > 0
          or (qledger_executor_failures_total > 0 unless (qledger_executor_failures_total offset 10m and qledger_uptime_seconds > 600))
          or max without (implementation, role, state) (qledger_executor{state=~"failed|contradicted"})
        labels: { severity: warning }
        annotations:
          summary: An executor crashed, hung or contradicted a certificate. `qledger status` has the cause.
      - alert: QledgerGuardRefused
        expr: >-
          increase(qledger_guard_refusals_total[10m]) > 0
          or (qledger_guard_refusals_total > 0 and ignoring (check) qledger_uptime_seconds < 600)
        labels: { severity: critical }
        annotations:
          summary: The guard refused a request at its {{ $labels.check }} check, so the node or the guard has a bug. See docs/operating/guard.md.
      - alert: QledgerGuardFailed
        expr: increase(qledger_guard_failures_total[10m]) > 0 or (qledger_guard_failures_total > 0 and qledger_uptime_seconds < 600)
        labels: { severity: warning }
        annotations:
          summary: A guard crashed, hung or did not start. The node signs nothing until it has restarted it. The log has the cause.
      - alert: QledgerExecutorSlow
        expr: qledger_executor_slow == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: Executor {{ $labels.implementation }} is slower than the block interval. Swap it if qledger_executor_seconds_sum shows a faster one.
      # The offset includes the time from proposal to finality. The median ignores single proposers with a wrong clock.
      - alert: QledgerClockOffset
        expr: quantile_over_time(0.5, qledger_clock_offset_seconds[5m]) < -0.1 or quantile_over_time(0.5, qledger_clock_offset_seconds[5m]) > 2
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: This node's clock is {{ $value | printf "%+.1f" }} s from the proposers' clocks. Check NTP, unless QledgerExecutorSlow fires on a validator.
      # The hourly minimum removes the rise and fall that checkpoints cause.
      - record: qledger:disk_full_days
        expr: >-
          min_over_time(qledger_disk_available_bytes[1h])
          / (min_over_time(qledger_disk_available_bytes[1h] offset 3h) - min_over_time(qledger_disk_available_bytes[1h]) > 0)
          * 3 / 24
      - alert: QledgerDiskFilling
        expr: qledger:disk_full_days < 14
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: The disk of data_dir will be full in {{ $value | printf "%.1f" }} days.
      - alert: QledgerDiskAlmostFull
        expr: qledger_disk_available_bytes / qledger_disk_size_bytes < 0.05
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: The disk of data_dir has {{ $value | humanizePercentage }} free. The node stops when it is full.
      - alert: QledgerInodesAlmostExhausted
        expr: qledger_disk_available_inodes_ratio < 0.05
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: The disk of data_dir has {{ $value | humanizePercentage }} of its inodes free. The node stops without one.
      - alert: QledgerReloadFailed
        expr: qledger_api_reload_failed == 1 or qledger_observers_reload_failed == 1
        labels: { severity: warning }
        annotations:
          summary: The tokens file, the TLS certificate or the observers file is invalid. The node's log has the cause.
      - alert: QledgerCertificateExpiring
        expr: (qledger_api_certificate_expiry_timestamp_seconds > 0) - time() < 14 * 86400
        labels: { severity: warning }
        annotations:
          summary: The API's TLS certificate expires within 14 days. Replace its files; the node reloads them.
      - alert: QledgerEquivocation
        expr: >-
          qledger_jailed_validators > 0
          or increase(qledger_evidence_found_total[1h]) > 0
          or (qledger_evidence_found_total > 0 unless (qledger_evidence_found_total offset 1h and qledger_uptime_seconds > 3600))
        labels: { severity: warning }
        annotations:
          summary: A validator signed conflicting messages, or is still jailed for that. See `qledger evidence list`.
      - alert: QledgerDuplicateValidator
        expr: >-
          increase(qledger_foreign_votes_total[1h]) > 0
          or (qledger_foreign_votes_total > 0 unless (qledger_foreign_votes_total offset 1h and qledger_uptime_seconds > 3600))
        labels: { severity: critical }
        annotations:
          summary: Another process has voted with this validator's key. Stop it, or rotate the key.
      - alert: QledgerVerifierDisagreement
        expr: >-
          increase(qledger_verifier_disagreements_total[1h]) > 0
          or (qledger_verifier_disagreements_total > 0 unless (qledger_verifier_disagreements_total offset 1h and qledger_uptime_seconds > 3600))
        labels: { severity: critical }
        annotations:
          summary: One signature verifier accepts what the other rejects. `qledger status` names the signature.
      - alert: QledgerConflictingHistory
        expr: >-
          increase(qledger_history_conflicts_total[1h]) > 0
          or (qledger_history_conflicts_total > 0 unless (qledger_history_conflicts_total offset 1h and qledger_uptime_seconds > 3600))
        labels: { severity: critical }
        annotations:
          summary: A peer holds another certified history. Compare `qledger header` with the other operators.
      - alert: QledgerArchiveFailing
        expr: >-
          increase(qledger_archive_errors_total[1h]) > 0
          or (qledger_archive_errors_total > 0 unless (qledger_archive_errors_total offset 1h and qledger_uptime_seconds > 3600))
        labels: { severity: warning }
        annotations:
          summary: The archive store is unavailable or returned damaged data. The node's log has the cause.
      # The uploader waits up to an hour for a missing block. The uploaded height is 0 without a store.
      - alert: QledgerArchiveLagging
        expr: qledger_height - (qledger_archive_uploaded_height > 0) > 1024
        for: 2h
        labels: { severity: warning }
        annotations:
          summary: The archive is {{ $value }} blocks behind the ledger. Check the log and archive_store.bytes_per_second.
      # A node never fetches the old blocks that its first state sync skipped, so only a rise after it was live counts.
      - alert: QledgerBlocksMissing
        expr: >-
          qledger_missing_blocks
          > min_over_time((qledger_missing_blocks and ignoring (state) qledger_state{state="live"} == 1)[1d:5m])
        for: 6h
        labels: { severity: warning }
        annotations:
          summary: The node has lost or skipped blocks, and has not fetched them for hours. Check the peers and the disk.
      # It covers the blocks that a node has lacked since it was first live. A backfill that advances does not fire it.
      - alert: QledgerBackfillStalled
        expr: qledger_unfetched_blocks > 0 and qledger_unfetched_blocks >= qledger_unfetched_blocks offset 1h
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: The node needs {{ $value }} blocks that no peer supplies. Its log names the height.
      - alert: QledgerPaymentIdsMissing
        expr: qledger_payment_ids_missing == 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: The node lacks blocks that it must hold, or history that it archives. Replace no other node's disk meanwhile. A store that starts after the genesis needs archive_store.first_required_height.
      - alert: QledgerHistoryIncomplete
        expr: qledger_incomplete_blocks > 256 or qledger_unindexed_heights > 32
        for: 6h
        labels: { severity: warning }
        annotations:
          summary: Stored blocks have lacked their transactions or their index for hours. Check the peers and the log.
      - alert: QledgerDamagedStorage
        expr: >-
          increase(qledger_damaged_records_total[1h]) > 0
          or (qledger_damaged_records_total > 0 unless (qledger_damaged_records_total offset 1h and qledger_uptime_seconds > 3600))
        labels: { severity: warning }
        annotations:
          summary: A stored record failed its checksum. Check the disk.
