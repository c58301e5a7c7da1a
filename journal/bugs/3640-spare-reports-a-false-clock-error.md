# Bug 3640: a spare that could vote reports a wrong clock, and refuses a failover

A model tester found it. The fix of [bug 3303](3303-readiness-omits-clock-and-guard.md) caused it.

**How it showed** (measured). All clocks were correct, and about seven blocks took over 2 s each. The primary then died, and the chain stayed halted until `signer assign --force`. A clock that was 4 s ahead did the same.

**Cause.** An observer's samples allow a block an age of 2 s at its finality. That bound was made for a joiner, where a false alarm only delays an addition. A halt adds no samples, so the error stayed.

**Fix.** A spare's clock is wrong only if it misses the samples by more than `clock_tolerance_ms`. Both of the tester's cases now fail over.

**What remains** (by reading). Seven blocks of over 12 s each still give the false error. A spare that starts in a halt has no samples, and counts as ready.

**Test.** `test_bug_3640_*` in `crates/protocol/replica/src/clock_check.rs` covers the margin, but not its use. **Cost:** a spare whose clock is up to about 12 s off counts as ready.
