# Bug 3540: after the upgrade, `node restore` can use no checkpoint of the store

A model tester found it.

**How it showed** (measured). The store was from c2c08686 and began after the genesis, and the chain had one membership change. After the loss of every disk, `node restore` failed with "no intact certified block 1 and no later checkpoint".

**Cause.** That release uploaded no transitions. The new one uploaded them only with its next checkpoint, up to 6 hours later, so no checkpoint of a later epoch than 0 could be verified.

**Fix.** An uploader whose catalog has a checkpoint uploads the missing transitions in its first step. That costs one listing at each start.

**Test.** `testing/system/archive/test_store_without_transitions.py`.
