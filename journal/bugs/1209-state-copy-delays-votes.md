# Bug 1209: a pruning node's first copy of its state delays its votes

A model tester found it with `run_local.py cpu,rate=120000,seconds=45,storage.retain_heights=64`: p99 was 1.0-1.7 s, against 0.63-0.77 s in 04284e4.

**Fix.** The verification, parity and copy of checkpoint files are paced. [background-writes.md](../background-writes.md) has the cause and the measurements.

**Test.** `test_bug_1209_each_step_is_followed_by_a_longer_delay_until_the_budget_is_spent` in `crates/storage/storage/src/pacer.rs` covers the delays. Only the benchmark above covers the latency.
