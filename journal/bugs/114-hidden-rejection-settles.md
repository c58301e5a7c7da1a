# Bug 114: An order settles after its rejection, because one node hides that

Found on 04284e4 by a model tester. With one listed node down and another lying, a rejected order was signed again and paid.

**Cause.** K17 permitted a signing after one denial and the sender's statement, which omits rejections.

**Fix.** A reference that the window does not cover is signed or cancelled only after every listed node's denial, with the history. The
statement only finds settlements. The Rust client now waits for slow nodes until its timeout, and asks more than 16.

**Options,** compared by reasoning only. Recording rejections in the statement needs new execution rules, and leaves earlier rejections
hidden. A cancel after one denial would be harmless, but a second rule.

**Test.** `test_bug_114_*` in `sdk/python/tests/test_order_outcomes.py`, which failed with the programs and the SDK of 04284e4. It asserts
that nothing is submitted. `crates/cli/tests/operations/exactly_once.rs` covers `pay`, groups and 17 nodes.

**Cost.** While a listed node is down or pruned, an order without a recent creation time ends as unknown, after the timeout if the node is
down. An order with a recent one is unaffected.
