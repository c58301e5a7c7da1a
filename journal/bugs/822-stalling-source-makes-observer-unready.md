# Bug 822: With short blocks, one validator that answers no block request keeps an observer unready most of the time, and is never named

**Open.** A model tester found it on 04284e4.

**How it showed.** With 100 ms blocks, the 7% validator votes correctly, overstates its height by 1,000 and answers no block request. `/health/ready` of an observer failed in about 80% of the samples, and in a third without the false height (measured, 3 runs each). No answer was wrong. With one-second blocks it stays ready.

**Cause** (by reading). `request_block` (crates/replica/src/block_sync.rs) ranks only the peers that claim a height at that moment. The faulty peer claims it first, and `HEDGE_DELAY_MS` then delays the request to a correct one. A stall causes no lasting backoff.

**Elsewhere** (not run). A diverged validator follows the chain by the same code.

**Suggested fix.** A request to a peer whose latest one stalled must not delay a request to another validator. Name that peer and back off from it.

**Test.** `testing/regressions/test_bug_822_stalling_source_makes_observer_unready.py`, an expected failure.
