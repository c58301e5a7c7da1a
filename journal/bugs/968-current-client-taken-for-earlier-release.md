# Bug 968: nodes take the current Rust client's submissions for an earlier release's

A model found this regression from the fix of bug 921 while it reread the fix of bug 958. A `transfer` that was signed before the upgrade to rule version 3, and arrived after it, was `forbidden`.

**Cause.** The client replaced the default `Accept` header only in lookups.

**Fix.** It replaces it in every request. The history recorder, which has its own HTTP client, sends a `User-Agent`.

**Test.** `testing/regressions/test_bug_968_*`.

**Cost.** 18 more bytes per request (counted).
