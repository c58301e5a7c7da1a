# Bug 877: a false history survives a state sync if the node lacks its ledger's last block

A model tester found it in the second fix of bug 801, which caused it. The node had lost its last segment, or the false network had withheld that block.

**Cause.** A newest stored block below the ledger's height counted as confirmed by an earlier state sync, which may have been to a false state.

**Fix.** The ledger's tip is confirmed instead.

**Test.** `testing/system/sync/test_false_history_below_ledger_height.py`. It fails on d5fc9e3.

**Cost.** As for bug 801.
