# Bug 852: idle HTTP/2 connections keep the memory of a burst

A model tester found it in the fix of bug 501. Without a token, 900 connections that had each sent 4,000 requests at once aborted a node.

**Cause.** The HTTP/2 library's tables never shrink. A response without a body also counted as sent while it waited for the socket.

**Fix.** A connection reserves its highest number of concurrent requests until it closes, from its member's share or from one for all clients without a token. A request stays open until its response's head is encoded.
A limit of 128 streams was rejected: it still allows about 2 GiB, and a gateway waits for thousands of receipts on one connection.

**Test.** `testing/system/limits/test_http2_burst_memory.py`. It fails on 53675a7.

**Cost** (counted). Two allocations for each HTTP/2 response, and one header field that is not indexed.
