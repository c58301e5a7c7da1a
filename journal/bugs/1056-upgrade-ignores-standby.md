# Bug 1056: `upgrade` does not check a standby's executors

**Resolved by the [spare](../spare-as-observer.md).** A spare follows the upgrade and reports an outdated program at once, and `signer assign` refuses it (G16). `upgrade` itself does not wait for spares. The rest describes the standby of c2c08686.

A model suspected it, and a model-written test showed it on 913b5352.

**How it shows** (measured). The standby of a needed validator has the `flat` program of 04284e4. The upgrade to rule version 3 is recorded, and `node check` still passes at the standby.
After a failover the chain halted for the test's 40 s, in 2 of 2 runs. The status then names `swap --program`. With a current program, finality continues (1 run).

**Cause** (by reading). Readiness lists only the nodes of the mesh, which a standby leaves. Its ledger does not follow the chain, so `node check` uses the former rule version.

**Possible fix** (not tried). The signer could pass a standby's supported rule versions to the active node. Or a node whose program lacks the rule version could swap to a usable one.

**Test.** `testing/regressions/test_bug_1056_*` (extended), which is expected to fail.
