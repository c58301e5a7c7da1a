# Bug 821: With 50 ms blocks and a round trip of 40 ms, a verified stream falls behind without limit

A model tester found it on 04284e4.

**How it showed.** The SDK's stream read 11 blocks/s, and was 239 blocks behind after 30 s.

**Cause.** Each block took two sequential requests. A stream never learned that later blocks were final.

**Fix.** Every stream and cut-off of both libraries waits with `blocks/latest`. While behind, it requests 32 headers and the receipts of 4 blocks at once.

**Cost.** A stream that is behind holds 4 blocks' receipts instead of 1.

**Test.** `testing/system/clients/test_stream_over_distant_link.py`, and `test_headers_are_requested_concurrently` in `test_sdk_state.py`.
