# Bug 518: A payment from shortly before a key rotation takes one round trip per block to read

A model tester found it on 04284e4.

**How it showed.** With 80 ms and 1,000 blocks, `statement` failed after 60 s, and `transfer` took 83 s.

**Cause.** The hash chain was fetched one header at a time, by every hedged copy.

**Fix.** Both libraries request 32 headers at once. Concurrent calls and copies share each window.

**Options.** An endpoint for header ranges, or stored hashes, would save that download. Each is a new format, and was not built.

**Cost.** Each process still downloads the chain once, with certificates: 64 round trips for 2,048 blocks.

**Test.** `testing/system/light_client/test_old_receipts_after_rotation.py` (extended), and `test_headers_are_requested_concurrently` in `test_sdk_state.py`.
