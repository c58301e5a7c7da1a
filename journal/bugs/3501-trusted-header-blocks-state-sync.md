# Bug 3501: a node with a trusted header cannot download the state of a chain in use

A model tester found it. The fix of bug 3100 caused it, and no release had it.

**How it showed** (measured). After 40 s at 100 transfers/s, a joiner with `trusted_header` blamed every peer for a malformed request, and stayed at height 0. A sync after a key rotation took the same path.

**Cause.** That fix sends small chunks in lists. The transport for a trusted header decoded each request to recognize one kind, and failed on a list. The tests' idle chains have too few chunks for a list.

**Fix.** It passes on every request that is not of that kind. No other transport decodes requests.

**Test.** `test_bug_3501_*` in `crates/node/sync/tests/sync/state_sync.rs`. **Cost:** none.
