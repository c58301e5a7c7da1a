# Bug 952: a replaced disk brings back the executor that `swap --program` replaced

**Fixed** by [a replacement of the mechanism](../executor-programs-and-health.md). Only the configuration names programs. `testing/system/governance/test_executor_programs.py` has the scenario.
The rest of this page describes c2c08686.

**Open.** A model tester read it in 63476180, and the test reproduces it. The restore of an older backup has the same cause.

**Cause.** Both copies of `programs.json` are in the data directory, and no peer knows a node's programs.

**Effect.** The node runs the configured program again. The quorum rule still refuses its wrong results, but the dispute that the swap had ended can return.

**Options.** Neither was built. The node could keep a copy beside its configuration, but that directory is often read-only, or on the same disk.
`swap --program` could edit `[executors]`, but a tool that manages the file would revert that. The restore procedure now names the manual step.

The command could also write a third copy beside the configuration. Under `deploy/qledger.service` the node cannot update that copy when an edit of `[executors]` ends the replacement.
A replaced disk could then bring back a cancelled program (bug 609), which is no better. The chain and the signer cannot hold a path that is valid on one host only.

**Test.** `test_bug_952_*` in `testing/regressions`, an expected failure.
