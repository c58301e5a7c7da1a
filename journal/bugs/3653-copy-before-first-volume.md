# Bug 3653: a copy of the store from before its first volume is refused

A model tester found it. **It is open.**

**How it showed** (measured). The node had pruned nothing, but logged "archive_store is not the store that this node wrote" and uploaded nothing.

**Cause.** Once the first volume is complete, `list_identifying_objects` accepts only that volume's two lists (AR20).

**Possible fix,** not tried: before any release, also accept a store that has a pack of the first segment.

**Test.** `testing/system/archive/test_store_copy_before_first_volume.py`, an expected failure.
