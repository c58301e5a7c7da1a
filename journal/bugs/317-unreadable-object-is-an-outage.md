# Bug 317

Found in 04284e4 by a model tester. One unreadable object suspended all archive reads, and stopped pruning.

**Cause.** Every error but absence counted as an outage.

**Fix.** An object that fails twice while the store answers a probe is damaged.

**Cost.** Two more requests for a failed read. Speed was not measured.

**Test.** `test_bug_317_*`. The one in `testing/system/archive/test_unreadable_store_object.py` failed on 04284e4.
