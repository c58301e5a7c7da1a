# Bug 1034: a failover brings back the executor that `swap --program` replaced (open)

A model tester found it. It shares its cause with [bug 952](952-replaced-disk-reverts-swapped-program.md).

**How it showed.** The primary and the standby of a validator with 62% of the stake ran a faulty executor. `swap --program` at the primary ended a dispute, as the runbook describes.
The primary restarted, and the standby got the signer. The next such transfer halted the chain again (2 of 2 runs). Without a standby it settled.

**Cause** (by reading). `programs.json` is in one node's data directory, and the signer stores only declarations. `upgrade` does not see a standby's programs either.

**Workaround.** Repeat the command at the standby. In one run it exited with 0, and the transfer settled, although the runbook says that a node without the signer swaps nothing.

**Why it is open.** It was found too late to test a fix, and none was tried. The signer cannot hold a path that is valid on one host only.

**Test.** `testing/regressions/test_bug_1034_*.py`, marked as expected to fail. It passes if the standby has the correct program.
