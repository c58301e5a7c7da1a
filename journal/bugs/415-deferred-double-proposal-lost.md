# Bug 415: a witness that is behind loses a double proposal

A model tester found it on 04284e4. A validator that was one block behind received a second proposal, its sender disconnected, and no evidence was recorded.

**Cause.** A proposal of a future slot waited in its connection's queue, unverified.

**Fix.** A validator verifies and syncs it at once, also from a prevote or a relay, and compares it when it reaches or passes the slot (C21). It keeps each proposer's 32 nearest. The first or the latest ones were rejected, because the proposer could displace either with far slots.

**Test.** `test_bug_415_*` in `crates/protocol/replica/tests/protocol/double_proposals.rs` and `testing/system/consensus/test_deferred_double_proposal.py`.

**Cost.** An early proposal costs one more signature check and one more sync, for which no vote waits. `proposals` has a new state, which 04284e4 cannot decode.
