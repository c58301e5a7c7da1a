# Bug 813: A payment in a `select!` beside `stream_member_entries` deadlocks the Rust `Client` and all of its clones

**Open.** A model tester found it on 04284e4.

**How it showed.** One task selects between the stream's next block and its next order, and awaits `send_payment` in that branch. With 100 ms blocks, a call with a 3 s timeout had not returned after 30 s, within 9 to 45 orders (measured, 3 of 3 runs). A clone's `get_account` hung too. With the stream in its own task, every call returns.

**Cause** (by reading). The stream keeps its unfinished future, which can be in `ChainState::merge_unless` (crates/client/src/state.rs), holding the async `writer` mutex across the sync of the head file. Nothing polls it, and every `load_head` and `save_head` waits for that mutex outside any timeout.

**Elsewhere** (not run). Any retained call that is not polled, as in `buffered(n)`. `header_locks`, `height_search_lock`, `sent_payment_cache`, `last_survey` and `LOOKUP_PERMITS` are also held across awaits.

**Suggested fix.** Let a spawned writer task publish the durable height on a `watch` channel, because a waiter that is not polled also blocks a fair mutex. Put both functions under the call's timeout.

**Test.** `testing/regressions/test_bug_813_payment_beside_stream_deadlocks_client.py`, an expected failure.
