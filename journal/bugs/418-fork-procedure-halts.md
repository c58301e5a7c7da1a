# Bug 418: the fork procedure halts the chain if the kept branch is shorter

A model tester found it on 04284e4. After the runbook's steps, the validators of the kept branch abstained for good.

**Cause.** When the branches met, each signer saw its key's vote at the other branch's height, and closed every slot up to it (G11).

**Fix.** With `resolved_fork_height` set, the node has its signer forget those votes at the start (G12). The signer's own signatures stay covered. Deleting `signing` in the runbook was rejected: it is one more manual step on every remote signer, and discards the locks.

**Test.** `test_bug_418_*` in `crates/protocol/replica/tests/protocol/restarts.rs` and `testing/regressions`.

**Cost.** The signer protocol has one more request, which only a node in this procedure sends.
