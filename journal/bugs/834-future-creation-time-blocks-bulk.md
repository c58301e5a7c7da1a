# Bug 834: In the Rust client, one payment with a future creation time keeps the others unpaid

A model tester found it on 3a4ee6e.

**How it showed.** Beside one payment whose `created_at_ms` was an hour ahead, 100 valid ones were `Unknown`.

**Cause.** `resolve_bounds` failed for the latest time, and the whole chunk got that error.

**Fix.** `check_references` records the error for that payment only. The SDK raises `ValueError` for such an argument before it sends anything, as for any other invalid one.

**Cost.** None.

**Test.** `bug_834_*` in `crates/node/api/tests/api/client_creation_time.rs`.
