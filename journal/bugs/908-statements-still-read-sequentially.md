# Bug 908: two paths still read their senders' statements one at a time

A model tester found it beside bug 887. With 200 senders, a round trip of 40 ms and `--timeout 5`, `group submit` of an expired file took 66 s,
and `pay` on a chain that began with rule version 1 took 24 s.

**Cause.** Sequential loops in `decide_expired_bodies`, `check_version_1_history` and the SDK's `_find_version_1_receipts`.

**Fix.** All three read concurrently. For an expired group the Rust client reads only the first sender's statement, because a group is atomic.
The other legs are unknown unless the lookup, which precedes it, has found their result.

**Tests.** `testing/system/clients/test_statement_reads_of_expired_group.py`. The SDK's loop has no test of its concurrency.

**Cost.** If every listed node hides a later sender's cancel, an expired group is now unknown instead of cancelled.
