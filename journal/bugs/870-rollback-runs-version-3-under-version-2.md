# Bug 870: after a rollback, 04284e4 finalizes rule version 3 under the rules of version 2

A model tester found it with rule version 3. Every later audit failed.

**Cause.** The data directory kept format version 2, and a node checked the rule version only when it applied a change.

**Fix.** The first start writes format version 3, which 04284e4 refuses. A node also refuses a stored or synced state of a rule version that it lacks; no test covers that, because no such state can be certified yet.
Raising the version only at `qledger upgrade` would keep a rollback possible until then. It was rejected, because 04284e4 also maintains neither `pruned-payments/` nor the checkpoint copies.

**Test.** `testing/system/storage/test_data_format_version.py`. It fails on 53675a7.

**Cost.** No rollback to 04284e4 on the same data directory.
