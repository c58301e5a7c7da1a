# Bug 984: waiting lookups and proofs are in no memory budget

A model tester found it by reading: about 160 KB for a payment lookup, and about 3 MB for a batch with `proof=true` (calculated).

**Cause.** Both requests released their reservations before they waited for a height or a worker.

**Fix.** A lookup keeps its body's reservation until it answers. A batch frees its verdicts, and reserves its results in `max_request_bytes`.
If that budget is full, the answer has no proofs, as with busy workers.

**Test.** `test_bug_984_*` in `crates/node/api/tests/api/limits.rs`. Both failed without the fix.

**Cost** (counted). A lookup holds its body of up to 512 KiB for longer, so it can get `overloaded` earlier. The node's memory was not measured.
