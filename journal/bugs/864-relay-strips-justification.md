# Bug 864: a relay removes a proposal's justification

A model tester found it in the code of 04284e4. It was shown on one replica with scripted peers, not on a network.

**Cause.** Only the first copy of a proposal counted, and its signature does not cover the prevote quorum. A faulty collector could remove that, so validators that lacked it prevoted `nil` on the valid block in every round.

**Fix.** The quorum of any later copy counts (C4). The proposer sends its own copy to everyone.

**Test.** `test_bug_864_*` in `crates/protocol/replica/tests/protocol/proposals.rs`.

**Cost.** None.
