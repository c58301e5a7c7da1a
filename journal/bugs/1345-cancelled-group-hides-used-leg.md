# Bug 1345: one node can turn a group's used reference into a cancellation

Found by a model tester. It is fixed.

**How it shows.** A group settles. A second group has its reference, its creation time and one of its senders, and another sender cancels it. An honest node gives exit status 5.
A node that reports the paid leg as pending gives status 1, although an honest node is listed too. The second group indeed never settles, but a new group pays the shared leg again.

**Cause.** The Rust client closes all legs at the first conflict, and O7 ranks a cancelled leg above an unknown one. The Python SDK has the same rule.

**Fix.** After a cancel, both clients look the open legs up at every listed node. The group is cancelled only if each leg is cancelled, expired, or pending at all of those nodes (O7). Otherwise it is unknown.

**Options.** Requiring a proof for each leg would leave every group that one sender cancelled unknown for one lifetime. Accepting the nodes that answer within K4 would let a lying node decide while the honest one is slow. The chosen rule delays the outcome only while a listed node does not answer.

**Tests.** `test_bug_1345_*` in `testing/system/payments/test_reused_references.py`.
