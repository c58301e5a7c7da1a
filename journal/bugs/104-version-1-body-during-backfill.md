# Bug 104: A backfilling node admits a version 1 body after its unique result

A model tester found it on 04284e4. Stored bytes of a paid order settled through a node that lacked the payment's block.

**Cause.** A body of version 1 was admitted whenever the lookup found nothing, also if the lookup was incomplete.

**Fix.** From rule version 2 on, a node refuses every new body of version 1 with a nonzero reference. A resend still gets its result.
Requiring a complete lookup instead would have left the lagging node and the backlog.

**Test.** `test_bug_104_and_105_*` in `crates/node/api/tests/api/units.rs`. With the fix reverted, the node answered `pending`.

**Cost.** Programs that sign such bodies must sign unique ones. `bench`, the chaos load and the history recorder now do.
