# Bug 1098: A trusted header from before a restore overrides the listed nodes

A model tester found it. For a store with two branches, it is a regression of the fix of [bug 1039](1039-audit-passes-abandoned-branch-with-pruned-nodes.md).

**How it showed** (measured). With `--to-height` and a trusted header of the abandoned branch, `audit` passed that branch, although the listed nodes served the kept one (3 of 3 runs).

**Cause.** `confirm_header` took the nodes' different hash for an outage, and fell back to the trusted header.

**Fix.** Before that fallback, which `verify` shares, a client without the trusted header reads that height. Another verified hash is an error.
If the store has two histories there, the audit also follows the parent hashes from a block that the nodes serve, which covers pruned nodes.

**Options** (by reading). Preferring the nodes would let former keys override a trusted header. A warning would leave the exit status at 0.

**Cost** (counted). One more header request, or up to 10 s more if the listed nodes are down, and twice that for a store with two histories.

**Test.** `test_trusted_header_of_the_abandoned_branch_fails` (extended).
