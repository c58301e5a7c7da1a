# Bug 1032: the revert of an unconfirmed swap is refused with a false "already runs" (open)

A model tester found it while testing the fix of bug 1017.

**How it showed.** While `swap --to=tree` waited for its confirmation, `swap --to=flat` exited with 1 and printed "validator 0 already runs flat".
The node ran `tree`. No confirmed swap was lost.
A stopped signer triggers it with and without c30a585b (one run each). A slow sync of the block with a new operator key triggers it only with that commit (2 of 2 runs, and 0 of 2 before).

**Cause** (by reading). `Node::new` in `crates/cli/src/commands/swap/nodes.rs` takes the implementation from `status.declarations`, which omits an unconfirmed swap.

**Why it is open.** It was found too late to test a fix, and none was tried.

**Fix to try.** If the primary executor differs from the declared implementation without a standing swap, report that a swap is unconfirmed.

**Test.** `testing/regressions/test_bug_1032_*.py`, marked as expected to fail. It stops the signer, and passes if the first swap is confirmed instead.
