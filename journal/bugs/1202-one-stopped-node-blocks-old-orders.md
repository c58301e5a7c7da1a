# Bug 1202: one stopped node left an old order without an outcome

Found by a model tester. It is fixed.

**How it showed.** With one of three listed nodes stopped, an order that was 20 minutes old, or had no creation time, exited with 3 at the timeout. The error advised `--created-at`, also if it was given.

**Cause.** The state had forgotten the reference, so the client signed only after every listed node had denied a result.

**Fix.** Rule version 4 skips a body below the floor, so the client signs without a lookup. Any one node proves the receipt or the absence. An order without a creation time is refused with exit status 2.

**Tests.** `test_bug_1202_*` and `lying_node_alone_gives_no_outcome_and_causes_no_second_payment` in `crates/cli/tests/operations/exactly_once.rs`.
