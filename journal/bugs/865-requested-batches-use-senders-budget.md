# Bug 865: requested batches use up their correct sender's work budget

A model tester of faulty validators found it on 04284e4. After an owner had given each peer its own long branch, correct proposers' rounds failed for over 30 s.

**Cause.** A batch off the preferred branch was charged to its sender as a walk over all detached batches. So a few requested batches used up a correct peer's budget, and its other messages were dropped too.

**Fix.** A batch that was requested for a block, along a chain of verified headers, needs no walk and is not charged.

**Test.** `test_bug_865_*` in `crates/protocol/replica/tests/protocol/blocked_lanes.rs`. The original case was not run again.

**Cost.** None.
