# Bug 3120: a failed client host keeps its member's exports and streams

A model tester found it in c2c08686.

**How it showed** (measured). A member's host opens 12 exports and then acknowledges no packet. After 90 s the member still got `overloaded`. In c2c08686 that lasted for 960 s.

**Cause.** The node's write timeout runs only while a write blocks. Keepalives never fill the socket's buffer, so only the kernel's retransmission limit closed the connection.

**Fix.** Each API socket has `TCP_USER_TIMEOUT` at `io_timeout_ms`, which covers HTTP/2 too. It starts with the next keepalive, so the share is free after about 50 s by default. The same run measured 52 s.

**Cost.** A link that drops every packet for 30 s ends its streams, and the client resumes from its cursor. The option exists only on Linux.

**Test.** `test_bug_3120_stream_of_a_client_that_acknowledges_nothing_is_released` in `crates/node/api/tests/api/limits.rs`.
