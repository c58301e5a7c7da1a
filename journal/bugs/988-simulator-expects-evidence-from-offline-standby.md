# Bug 988: the simulator expects evidence from a standby that it never reconnects

This is a bug of the simulator. It showed with seed 300181252 on 50419b25, and with seed 300150778 on 47d2cf16.

**How it showed.** "P5: the evidence is not recorded".

**Cause.** In both traces, the only honest node that stored the evidence was the standby, and the only other nodes were Byzantine. The signer then returned to the primary for the rest of the run.
A node without its signer cannot authenticate a connection, so no behavior of that node could meet the check. The heal reconnects every other honest witness.

**Fix.** The check still requires every stored piece of evidence to be recorded, within the same 90 s. If the standby is its only honest holder, the simulated operator gives it the signer until another
honest node has stored the evidence. That happens only after every other progress condition has held, so the failover conceals no stalled primary. The node is unchanged.

**Test.** `test_bug_988_evidence_of_a_standby_is_recorded_after_the_next_failover` in `testing/simulator/tests/extended_faults.rs`. It fails with that message without the failover.

**Cost.** None in the product. P5 without that failover stays open as [bug 1014](1014-evidence-of-a-standby-waits-for-a-failover.md).
