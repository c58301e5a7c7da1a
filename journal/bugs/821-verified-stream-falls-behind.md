# Bug 821: With 50 ms blocks and a round trip of 40 ms, `stream_receipts` falls behind an idle chain without limit

**Open.** A model tester found it on 04284e4.

**How it showed.** The SDK's stream read 11 blocks/s, and was 239 blocks behind after 30 s, without an error (measured, 2 of 2 runs). One-second blocks are affected above a round trip of about 500 ms (extrapolated).

**Cause.** `iterate_receipts` (sdk/python/qledger/stream.py) makes two sequential requests for each block, also for an empty one and when it is behind.

**Elsewhere** (not run). The SDK's `iterate_member_entries`, `get_supply` and `get_member_snapshot`, the Rust `VerifiedStream`, and `cutoff statement --follow`.

**Suggested fix.** Prefetch a window of finalized blocks that is bounded in bytes, or serve a range of headers and receipts in one request.

**Test.** `testing/regressions/test_bug_821_verified_stream_falls_behind.py`, an expected failure.
