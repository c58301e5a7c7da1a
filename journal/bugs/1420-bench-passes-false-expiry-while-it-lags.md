# Bug 1420: the benchmark's check passed a false expiry while it lagged behind the chain

**How it showed.** Mock nodes answered `expired` for 400 transfers that they executed, and withheld the blocks' receipts until then. The report had `check.passed: true` in 14 of 14 runs.
The exit status was 1 all the same, as after any expiry.

**Cause.** A run ended once it had followed the chain to the highest receipt in any answer. An expiry raised that height by nothing, so the blocks that contradicted it were never read.

**Fix.** An answer with an expiry also makes the run follow the chain to that node's finalized height.

**Test.** `false_expiry_fails_the_check` in `crates/tools/load/tests/bench/main.rs`.
