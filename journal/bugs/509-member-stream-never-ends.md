# Bug 509: A member's stream never ends on an isolated node

Found by an independent model tester.

**How it showed.** It sent keepalives for ever, so the client never moved to another node.

**Cause.** Exports waited for a height without checking that the node follows the chain.

**Fix.** They wait like `/v1/stream`, and end without their `end` row.

**Test.** The test in `testing/system/limits/test_stream_on_isolated_node.py` fails on 04284e4.

**Cost.** None.
