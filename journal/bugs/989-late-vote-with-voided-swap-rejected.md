# Bug 989: a late vote with a voided swap counts as invalid input

A model found it by reading `route_vote`.

**How it showed.** In a scripted test, a block replaced an operator key. A vote of that height arrived afterwards, with a declaration by the old key. The node reported invalid input, and charged the honest sender's budget.

**Cause.** To keep the declaration of a late vote, the node verified the vote under the current membership, and treated a failure as the sender's fault. The vote was valid at its own height.

**Fix.** Such a failure only means that the declaration does not become pending. A vote is rejected only under the membership of its height.

**Test.** `test_bug_989_late_vote_with_a_voided_declaration_is_no_invalid_input` in `crates/protocol/replica/tests/protocol/pending_changes.rs`. It failed without the fix.

**Cost** (counted). A forged late vote of a round that the node no longer keeps is charged to its sender's work budget only, as a relayed one already was.
