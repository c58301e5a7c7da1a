# Bug 837: In a shared store, a node with a replaced disk adopts another node's incomplete or damaged volumes instead of its own complete ones

A model tester found it on 3a4ee6e.

**How it showed.** Under 04284e4, node 3 archives blocks without their batches (bug 302). After the upgrade, node 0 gets a new disk, and refuses the transactions of 512 heights that the store holds. Likewise, one truncated pack of another node makes a replaced node answer 503 (2 of 2 runs each).

**Cause.** `recover_volumes` (crates/storage/archive/src/recovery.rs) takes each height from the catalog with the highest released height. It checks neither batches nor objects, and never looks for another copy.

**Fix.** The verification of bug 835 finds damage and missing batches. A damaged candidate yields to the next, and an incomplete one is adopted only if no other lacks fewer batches.

**Cost.** Up to one read of each copy of an incomplete volume.

**Test.** `test_bug_837_*`.
