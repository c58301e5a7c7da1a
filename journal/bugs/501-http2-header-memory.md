# Bug 501: HTTP/2 header lists exhaust the memory

Found by an independent model tester.

**How it showed.** A client without a token aborted a node within 4 s, with requests of 3,700 empty fields each.

**Cause.** Nothing limited the number of fields, and one poll of a connection queued thousands of tasks before any was authenticated or counted.

**Fix.** A header list has at most 16 KiB. The connection's own task authenticates and counts each request before it starts a task, and starts none once the connection is over its limit. A member's head counts against `max_request_bytes` beyond 4 KiB.

**Test.** `test_bug_501_request_with_many_header_fields_is_refused` runs in CI. The extended test in `testing/system/limits/test_http2_header_memory.py` fails on 04284e4.

**Cost.** A header list over 16 KiB is refused over HTTP/2. The effect on speed was not measured separately.
