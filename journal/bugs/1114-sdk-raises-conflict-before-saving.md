# Bug 1114: the SDK raises a conflict before it has saved the certificates

Found by a model tester. It is a regression from the fix of bug 1085.

**How it showed.** A process exited after `ConflictError` and left no `conflict-*.json`, so later reads on the stored branch succeeded (M74).

**Cause.** One thread set the conflict and then wrote the file. A hedged copy of the request saw the conflict and raised it during the write.

**Fix.** `guard_conflicts` holds a lock until the file is durable, and acquires it before each `raise`. The Rust client already writes the file inside `OnceLock::get_or_init`.

**Test.** `testing/system/light_client/test_stored_head_comparison.py`.

**Cost** (counted). None without a conflict.
