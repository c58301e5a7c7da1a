# Bug 2071: `restart propose` accepts a truncated copy of a data directory

Found by a model tester. It is fixed.

**How it showed** (measured). Every validator was restored from an earlier backup. A plain copy of a stopped validator's directory had a later payment, but its last block segment was truncated, as by an interrupted copy.
With that copy as `--source`, the command printed only `KEPT as the base`, and wrote a manifest. The intact copy showed the payment as discarded.
With a node running on the truncated copy, the command demanded `--discard` for that signer's head, so the copy has the evidence.

**Cause** (by reading). The fix of [1982](1982-proposal-accepts-a-truncated-backup.md) needs `backup.json`, which a plain copy lacks. `Collector::add_path` reads the directory's signing record, but takes only its `record_id`.

**Fix.** A directory's signing record adds its head, also if it is a copy, as a node's signer does. A copy without a signing record still looks like a torn write.

**Test.** `test_bug_2071_*` in `testing/system/recovery/test_recovery_reports.py`.
