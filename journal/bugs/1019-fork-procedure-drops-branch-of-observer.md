# Bug 1019: the fork procedure restarts the ledger if only an observer has the kept branch

A model tester found it.

**How it showed.** After the runbook's steps, the emptied validators began a third history from the genesis. A confirmed payment that both branches had was lost.

**Cause.** F7 requests nothing from an observer up to `resolved_fork_height`. If all validators are emptied, they need no permit, so the check of bug 994 did not run.

**Fix** (F8). With `resolved_fork_height` set, a validator at the genesis does not end its signer's recovery without a permit. Its log and the runbook name the remedy, a `trusted_header` of the kept head.

**Options** (by reasoning).
- Syncing from the observer would reopen bug 963, because its certificates do not show which branch was kept.
- Refusing to start without `trusted_header` would break the procedure where a validator has the kept branch.

The fix of [bug 1030](1030-validators-extend-prefix-of-kept-branch.md) has since extended this rule to every prefix, and removed the exception for a permit.

**Test.** `test_bug_1019_validators_follow_the_kept_branch` fails without the fix. The tests of bugs 418 (in `crates/protocol/replica`), 964, 995 and 1009 build a branch from the genesis, and now set `resolved_fork_height` after the first blocks.

**Cost** (not measured). In this case the network halts until the operators set `trusted_header`.
