# Bug 1039: `audit` passes the abandoned branch if the listed nodes have pruned its last height

A model tester found it.

**How it showed.** A store had the abandoned branch up to height 1024, and the kept one up to 448. The listed node had pruned both heights. `audit` passed heights 1 to 1024.

**Cause.** Without a header from the nodes the audit followed the longer branch, and `Client::confirm_header` accepts the certificate of a block that every node has pruned.

**Fix.** If the nodes answer, but do not serve a header of the search, `audit` looks for two blocks at the last requested height of each segment.
If it finds them, it fails, unless the trusted header has a stored height above the fork.

**Options** (not tried). Failing at every unserved header would also fail stores with one branch. Failing only where the audit meets two histories depends on the order of the packs.

**Cost** (counted). In that case, up to one more listing and read of the packs of each requested segment. Such an audit needs a trusted header even if the longer branch is the kept one.

**Test.** `testing/regressions/test_bug_1039_*.py`.

## Open

If the store has only the abandoned branch in the requested heights, as with a `--from-height` above the kept one, the audit still passes.
A search of the whole store would make the audit of a short range read every pack, and would miss a store without the kept branch. No fix was tried.
`test_bug_1039_heights_with_only_the_abandoned_branch_do_not_pass` is marked as expected to fail.
