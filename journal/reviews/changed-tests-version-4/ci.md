# Tests changed to make CI deterministic

| Test | Cause of its failure | Change |
|---|---|---|
| `false_expiry_fails_the_check` | The benchmark could read a row's receipt from a block before the node's false answer arrived. It then counted the row as settled, and correctly reported the contradiction | The mock withholds the blocks' receipts until all 400 rows have their answer. The assertion is unchanged, and a second one requires the violation's text. This order found bug 1420 |
| `test_payment_needs_only_its_submission` | The test's proxy dropped the header `Qledger-Ancestry`. The test passed only if the payment's block was the child of the client's head | The proxy forwards the header for this test, which now always lets a block pass first. The assertion is unchanged |
| `test_overload_is_paced_and_refused_beside_a_light_member` | By the code, node 1 stops pacing 5 s after the last light transfer (D3) or 3.4 s after the last block (D5). The light member was silent while the heavy client started, and the devnet shared its disk. The failed run does not show which of the two happened | The light member sends 10 transfers/s throughout, and the devnet's files are in memory. The counters' assertions are unchanged |
| The same test | Speed goals: 8,000 heavy transfers/s, and a median refusal within 50 ms | **Moved** to `benchmarks/api_fairness.py`, which exits with 1 on a miss. The test requires that the heavy flow is admitted during the measurement and that a probe is refused. `fair_share/tests.rs` bounds the rate in simulated time. No test bounds a refusal's duration |
| `test_overload_does_not_double_the_median_latency_of_a_light_member` (extended) | A speed goal | **Moved** to the same benchmark, with the same limits |
| `test_upgrade_is_fast*` and `test_empty_block_is_fast_with_many_buckets`, of rule versions 2 and 4 | Absolute limits on CPU time | **Moved** to `benchmarks/executor_costs.py`, with the same sizes and limits. `test_block_costs.py` limits the same blocks' instructions, with 500,000 accounts instead of 2M and 400,000 hashes instead of 4M. It counts neither cache misses nor the kernel's work. Both measure the second block after the import, where the old tests of buckets took the least of 15 samples of ten blocks |
| Every scenario with an equivocating proposer | The proposer declined round 0 of the selected height, and the Byzantine validators never selected another one | They select the next height if round 0 had no proposal. No limit or seed changed |
