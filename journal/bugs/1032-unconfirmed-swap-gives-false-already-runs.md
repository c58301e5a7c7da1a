# Bug 1032: the revert of an unconfirmed swap is refused with a false "already runs"

A model tester found it while testing the fix of bug 1017.

**How it showed.** While `swap --to=tree` waited for its confirmation, `swap --to=flat` exited with 1 and printed "validator 0 already runs flat".
The node ran `tree`. No confirmed swap was lost.
A stopped signer triggers it with and without c30a585b (one run each). A slow sync of the block with a new operator key triggers it only with that commit (2 of 2 runs, and 0 of 2 before).

**Cause** (by reading). `Node::new` in `crates/cli/src/commands/swap/nodes.rs` takes the implementation from `status.declarations`, which omits an unconfirmed swap.

**Fix.** The admin status has the unconfirmed swap, and the command names it when it refuses the revert. That also covers `--program` for the previous implementation,
which by reading replaced an idle program and reported a swap. A peer's API cannot know an unconfirmed swap, so the general refusal now says "confirmed implementation".

**Options** (by reasoning). A revert with the next sequence would be unconfirmed too, and could later replace a swap that the standby has confirmed (bug 927).

**Cost.** One more field in the admin status. The revert still needs the confirmation first.

**Test.** `testing/regressions/test_bug_1032_*.py`. It failed without the fix.
