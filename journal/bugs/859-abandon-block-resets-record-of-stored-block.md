# Bug 859: `node abandon-block` with a stored block's height convicts a proposer

A model tester found it in the fix of bug 417. With the height that `status` showed, instead of the next, the command exited with 0, and a block then recorded a double proposal.

**Cause.** The command did not read the block log, and moved the used slot back to the named height.

**Fix.** It refuses a directory that holds the block, or only later ones. A remote signer's directory has no blocks, so the record also keeps the later slot closed ([bug 858](858-abandon-block-refuses-signer-ahead.md)).
Refusing every record with a later slot was rejected, because a signer that saw the lost block finalized has one too.

**Test.** `test_bug_859_*` in `testing/regressions` and `crates/safety/signer/tests/signing_rules/recovery.rs`.

**Cost.** None beyond that of bug 858.
