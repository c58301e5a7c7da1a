# Bug 1081: below `resolved_fork_height`, one replaced disk or a new standby leaves the chain halted

**Closed by the [restart manifest](../restart-manifest.md).** After a restart, no setting remains, so a disk loss is an ordinary one.
The text below describes the earlier design, whose rules F5 to F8 and tests are gone.

A model tester found it on f84e0518. It is a regression of 2a480e97, the second fix of bug 963.

**How it showed.** After the fork procedure, the validator with 62% lost its disk, or its new standby took over. That node stayed at `trusted_header`, although all others ran intact.
After a restore of all validators in which it had no backup, it stayed at height 0.

**Cause.** An emptied node synced only a branch that grows, or that a supermajority has (F7). Neither can hold without a validator that has a third of the stake.

**Fix** (F7). A head that all other validators have counts too. If any of them is on the kept branch, no abandoned head does.

| Option, compared by reasoning | Result |
|---|---|
| Accept any validator once the ledger contains `trusted_header` | A header from before the fork, which the released runbook leaves in the configuration, reopens bugs 963 and 1009 |
| Accept a head that a third of the stake has, or count the node's own stake | In bug 963, the abandoned validator has 62%, and the emptied one 7% |
| **Require all other validators** | Chosen |

**Open.** If another validator is absent too, the halt lasts until `trusted_header` names the current head. The node sees the same as in bug 963, where the absent one has the kept branch and the running ones the abandoned one.
The runbook names that step under "Validators are missing", and the expected failure also runs it.

**Tests.** `test_bug_1081_*` in `testing/regressions`.

**Cost** (counted). No further request. If every other validator runs on the abandoned branch, an emptied one without `trusted_header` now follows them whatever its stake. One with under a third already did.
