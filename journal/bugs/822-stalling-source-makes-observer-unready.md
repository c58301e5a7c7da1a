# Bug 822: With short blocks, one validator that answers no block request keeps an observer unready most of the time, and is never named

A model tester found it on 04284e4.

**How it showed.** With 100 ms blocks, the 7% validator votes correctly, overstates its height by 1,000 and answers no block request. `/health/ready` of an observer failed in about 80% of the samples, and in a third without the false height (measured, 3 runs each). No answer was wrong. With one-second blocks it stays ready.

**Cause** (by reading). `request_block` (crates/protocol/replica/src/block_sync.rs) ranks only the peers that claim a height at that moment. The faulty peer claims it first, and `HEDGE_DELAY_MS` then delays the request to a correct one. A stall causes no lasting backoff.

**Elsewhere** (not run). A diverged validator follows the chain by the same code.

**Fix.** A validator is stalled once a later request to another peer was answered first, or its request failed slowly. It is named, is asked only for the next height, and delays no other request (C25). Marking every peer that takes over a second was rejected by argument: on a slow link, each large block would then be fetched three times (bug 403).

**Test.** `test_bug_822_*` in `crates/protocol/replica/src/block_sync/tests.rs` and `testing/system/observers/test_observer_with_stalling_source.py`.

**Cost.** After an honest validator was slow once, a block that it claims first can be fetched twice.
