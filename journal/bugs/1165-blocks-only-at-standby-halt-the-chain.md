# Bug 1165: blocks that only a standby has halt the chain

**Resolved by the [spare](../spare-as-observer.md).** A demoted node serves its blocks as an observer (G15). The rest describes the standby of c2c08686.

The simulator found it with seed 410016588: "P4: the chain is halted at height 48". Its check is correct, and has no exemption.

**How it shows** (simulated). The standby of a validator with 49.6% of the stake finalizes heights 47 and 48 with the second twins of three Byzantine validators, which have 30.4%.
The only other honest validator is on the other side. At the heal, the signer returns to the primary, and the second twins stop. Every connected node is then at height 46, and the signer at 49.

**With real processes** (measured). The standby finalizes 10 blocks with two validators, which have 18%, while the fourth is stopped. Those two are restored from older backups, and the primary gets the signer.
Finality did not resume within 20 s, although all five nodes ran. It resumed about 1 s after the primary was stopped, with all blocks.

**Cause.** A node without its signer leaves the mesh, as in [bug 1014](1014-evidence-of-a-standby-waits-for-a-failover.md), so it serves no blocks. The signer correctly refuses the lower heights, which preserves P1.
The primary has peers, so it does not yield the signer ([bug 910](910-isolated-standby-keeps-the-signer.md)).

**Open.** No fix was attempted. Serving blocks without the signer changes a protocol, as for bug 1014. A node could also yield the signer while it stays below the signer's height.
That would interrupt an ordinary catch-up after a failover.

The halt runbook's procedure for lost blocks now includes the failover, because its later steps would abandon these final blocks.

**Test.** `test_bug_1165_*` in `testing/regressions`, an expected failure. Its final failover is the control.
