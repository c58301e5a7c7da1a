# Bug 834: In the Rust client, one payment with a future creation time keeps the other payments of `send_payments` unpaid

**Open.** A model tester found it on 3a4ee6e.

**How it showed.** Beside one payment whose `created_at_ms` is an hour ahead, 100 valid ones are `Unknown` with "the creation time is in the future" (3 of 3 runs).

**Cause** (by reading). `resolve_bounds` (crates/client/src/window.rs) fails for the latest time, and `decide_payments` gives that error to the whole chunk.

**Suggested fix.** Check each creation time in `check_references`, and record the error only for that payment.

**Test.** None yet.
