# Bug 324

Found in 04284e4 by a model tester. During an outage of the store, a recent cut-off failed.

**Cause.** Both searches bisected the whole history.

**Fix.** They search only the local blocks if the target lies within them.

**Cost.** None. Speed was not measured.

**Test.** `test_bug_324_*`. The one in `testing/system/archive/test_recent_cutoff_in_store_outage.py` failed on 04284e4.
