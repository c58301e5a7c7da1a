# Bug 1780: in the Python SDK, a key that fails to sign again stops its whole batch

A model tester found it by reading. It is a remaining case of bug 221.

**How it showed** (measured). A bulk has a row of a foreign account, and its key fails at the second signature. Of ten concurrent calls with another key, 7 to 10 returned `OutcomeUnknown` at their timeout, in 8 of 8 trials.
All ten had settled. Without the key's failure or the refused row, all returned `Settled`. No outcome was false.

**Cause.** A refused bulk is signed again inside the attempt at a node. The key's error ended that attempt for every call of the batch, counted as the node's failure, and recurred at each node.

**Fix.** The error closes that bulk's open rows as unknown, and names the key's failure, as in the Rust client. It is not raised, because the first signing may still settle.

**Test.** `test_key_that_fails_after_a_refusal_ends_only_its_own_calls` in `sdk/python/tests/test_sdk_coalescing.py`.
