# Bug 1034: a failover brings back the executor that `swap --program` replaced

**Resolved by the [spare](../spare-as-observer.md).** `signer assign` refuses a spare whose program differs from the primary's, and `qledger_spare_ready` reports that beforehand (G16). The rest describes the standby of c2c08686.

A model tester found it. It shares its cause with [bug 952](952-replaced-disk-reverts-swapped-program.md).

**How it showed.** The primary and the standby of a validator with 62% of the stake ran a faulty executor. `swap --program` at the primary ended a dispute, as the runbook describes.
The primary restarted, and the standby got the signer. The next such transfer halted the chain again (2 of 2 runs). Without a standby it settled.

**Cause** (by reading). `programs.json` is in one node's data directory, and the signer stores only declarations. `upgrade` does not see a standby's programs either.

**Workaround.** Repeat the command at the standby. The runbook now says so, and the test has that case.

**Why it is open.** A standby on another host lacks the patched file, and has no connection to its primary. These options were rejected by argument, and none was built:

| Option | Result |
|---|---|
| The signer stores the path, arguments and file hash, and a node adopts a matching local file | Helps only if the operator has already installed the file there. The signer or the other node could select any local program, such as an interpreter with arguments. An edit of `[executors]` while a node lacks the signer could not cancel it (bug 609) |
| The signer stores the hash of the replaced program, which no node then runs | A needed validator would halt the chain at the failover, instead of at the next transfer that triggers the fault |
| The signer stores and distributes the program | Either host could then run its own code on the other, and the hosts' platforms can differ |

**Test.** `testing/regressions/test_bug_1034_*.py`, marked as expected to fail. It passes if the standby has the correct program.
