# Bug 3087: a wrong executor that answers after the certificate leaves no dispute

A model tester found it on c2c08686. It breaks X9 and the runbook's steps for a `diverged` node.

**How it showed** (measured, also on version 4). A wrong executor was paused for one block. Its node diverged, but `qledger dispute` failed on all four nodes, and `dispute_count` was 0.

**Cause.** Only conflicting prevotes made a dispute. A late result is never prevoted, and neither is a cross-check's.

**Fix.** The replica records each result that a certificate contradicts, whether it has that result at finality or the worker reports it later. Such a height is a dispute on that node, with the wrong result and no voter for it.
Conflicting prevotes of the same height take precedence. With the original script, the diverged node now exports the block.

A wrong import or write set makes no dispute: no block was executed, and each retry of that executor would displace a real dispute.
If the result arrives two or more heights late, the node no longer has that height's prevotes, and the dispute lists only the wrong result.

**Tests.** `test_bug_3087_*` in `crates/protocol/replica/tests/protocol/disputes.rs`, and `reports_each_kind_of_contradiction` in `crates/node/execution`.

**Cost.** A wrong cross-check now raises `QledgerDispute` on its node, which keeps that block's state for 7 days.
