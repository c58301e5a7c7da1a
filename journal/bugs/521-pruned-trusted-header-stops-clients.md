# Bug 521: A trusted header stops every client once the nodes have pruned its block

A model tester found it on 04284e4.

**How it showed.** Each new process failed with `history_unavailable`, although its stored head was verified against that header.

**Cause.** Every process fetched that block, and nothing recorded the check.

**Fix.** Both libraries record it, with the last transition up to that height (K6). The record replaces a node's `history_unavailable` only while the stored history has that transition. Otherwise the error names the trusted header.

**Cost.** One small file per trusted header. A header that only an earlier release has verified has no record.

**Test.** `sdk/python/tests/test_sdk_state.py`, and `test_bug_521_*` in `test_sdk_state.py`.
