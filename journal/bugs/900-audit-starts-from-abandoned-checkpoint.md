# Bug 900: `audit --from-height` starts from an abandoned branch's checkpoint

A model tester found it on a615e57. On a store with two branches, 4 of 10 audits of a correct history failed.

**Cause.** The second attempt of bug 809 selected the blocks' branch, but kept the first checkpoint that downloaded.

**Fix.** An audit uses a checkpoint only if the next block names it as its parent. Otherwise the range before it continues, which only re-executes more.
The second attempt therefore has ranges too. All ranges can now pass on the abandoned branch, so the branch is also selected if the last audited height has two blocks.
A first version waited for the confirmation to fail. That recorded a conflict with the network, which failed 10 of 21 audits.

Checking every checkpoint before the first range was rejected, because it would delay a resumed audit by a read for each.

**Test.** `testing/system/audit/test_audit_start_checkpoint.py`, and `test_bug_900_*` in `crates/cli/tests/operations/audit_ranges.rs`.

**Cost.** The range before a skipped checkpoint is executed twice.
