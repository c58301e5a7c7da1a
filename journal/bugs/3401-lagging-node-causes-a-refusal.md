# Bug 3401: a node that is one block behind makes a command refuse a valid order

A model found it by reading, while looking for the cause of [bug 3400](3400-probes-overload-a-slow-node.md). The fix of [bug 3082](3082-partitioned-node-gives-stale-balance.md) had caused it.

**How it showed** (measured, through a proxy that repeats a node's earlier answers). Directly after `account open` or a key rotation, `transfer` and `group send` sent nothing: "account 1001 does not exist", or "no --key owns account 1004".
The SDK's `prepare_group` failed likewise.

**Cause.** The check of a sender's key skips the read barrier, so that a submission works in a halt. It also refused on such an answer.

**Fix** (K33). A stale answer may permit, but it refuses only if no current one arrives within half of the timeout. The account check of `membership` commands had the same mistake.

**Test.** `sdk/python/tests/test_lagging_node.py`.

**Cost.** A command that sends makes no further request. In a halt, one with a wrong key or account takes half of its timeout to say so, and the SDK's `prepare_group` times out for an absent sender.
