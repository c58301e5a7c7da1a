# Bug 414: one validator's requests occupy every sync thread

A model tester found it on 04284e4. A faulty validator repeated one request, and a restarted validator never caught up.

**Cause.** The cost of a request had no limit (bugs 412 and 413), and one peer could take all threads.

**Fix.** Besides those two fixes, a peer uses one thread at a time, and the default is two threads on any machine (N23).

**Test.** `test_bug_414_*` in `crates/node/node/src/sync_server/queue.rs` and `testing/system/sync/test_sync_request_fairness.py`.

**Cost.** A node reads for one peer with one thread instead of two.
