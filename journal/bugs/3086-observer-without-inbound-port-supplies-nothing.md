# Bug 3086: validators fetch nothing from an observer that accepts no inbound connection

A model tester found it.

**How it shows.** The validators pruned, and an observer behind NAT, or with the default loopback `listen_address`, had the whole history. A validator with a new disk fetched none of it, although the two were connected.

**Cause.** Each request needed a new connection, to the session's source address and the port that the peer had announced.

**Fix** (N25). The listener of a session asks its dialer for a reverse connection, on which the dialer serves requests. That replaces the announced port, which the hello no longer has.
All requests use it, so state sync and the checks for later blocks and for conflicts reach such a peer too.

Responses on the session's own connections would delay votes or batches, and would need a second set of limits and timeouts.

**Cost.** Wire version 5, which is unreleased, changes. A new request connection to an observer takes half a round trip longer.

**Test.** `test_bug_3086_*` in `crates/node/network/tests/mesh/requests.rs`.
