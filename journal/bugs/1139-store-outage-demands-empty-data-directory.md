# Bug 1139: an outage of the store makes a node exit and ask for an empty `data_dir`

A model tester found it on d050194c, as a remaining case of bug 999.

**How it showed** (measured by the tester, 2 of 2 runs). After a restore of all validators, one was down until the others had archived its newest block. It started while its store was unavailable, and exited after about 20 s.
With the store back, the same directory voted.

**Cause.** `has_archived_link` took an error of the store for a missing link.

**Fix.** `confirm_stored_history` logs the outage and retries every 5 s. The first version also waited at a fetched state ([bug 1169](1169-store-wait-blocks-later-state-sync.md)). A confirmation by a third of the stake still ends the wait.

**Cost** (counted). Each retry reads the chain again from its top.

**Test.** `testing/system/archive/test_store_outage_at_start.py` (extended).
