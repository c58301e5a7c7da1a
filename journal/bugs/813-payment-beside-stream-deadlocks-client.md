# Bug 813: A payment in a `select!` beside `stream_member_entries` deadlocks the Rust `Client`

A model tester found it on 04284e4.

**How it showed.** A call with a 3 s timeout had not returned after 30 s, nor had those of the client's clones.

**Cause.** The stream's future held the state's async mutex while nothing polled it. Five other locks were held across awaits too.

**Fix.** The blocking task that writes the state holds its lock. The first survey, headers, receipts and the height search use a `Lease`, which expires. The waits for a statement's cache and for a lookup permit end at half of the timeout.

**Cost.** After an expiry the work is done twice.

**Test.** `testing/system/clients/test_payment_beside_stream.py`, and `bug_813_*` in `crates/client/client/src/lease.rs`.
