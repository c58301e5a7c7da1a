# Bug 809: After the runbook's fork procedure, `audit` of the archive store fails on the kept history

A model tester found it on 04284e4.

**How it showed.** Four validators share a store, and upload both branches of a fork. After the runbook's procedure keeps the longer one, the audit of a data directory passes, and that of the store fails, also with a trusted header (3 of 3 runs). After pruning, the store is the only source of those heights.

**Cause.** It took the first intact pack of each height, from either branch.

**Fix.** If a block fails where the store has two histories, it audits the ancestors of the store's last block. The network or the trusted header still confirms the result.

**Cost.** Such an audit reads the store up to three times, and is one range without parallel jobs. Speed was not measured.
[Bug 929](929-audit-selects-abandoned-branch-of-equal-length.md) fixed the case of a longer abandoned branch.

**Test.** `test_bug_809_*`. The one in `testing/system/audit/test_audit_after_restart.py` failed on 04284e4.
