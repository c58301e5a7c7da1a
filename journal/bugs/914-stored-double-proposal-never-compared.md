# Bug 914: correct validators hold both proposals of a slot, and never compare them

A model tester found it on a615e57, in three ways. The first also showed on 04284e4.

| How it showed | Cause | Fix |
|---|---|---|
| Two witnesses reached a restarted validator one after the other, and never sent their proposals again | A supermajority's acknowledgements ended the resending, but a validator that has lost the slot's schedule acknowledges without keeping the proposal | It is resent until every validator has acknowledged it, so the witnesses send theirs to each other |
| A witness returned after 16,500 blocks | Only the last 16,384 slots were compared | The lost proposals are compared too |
| A halt of 2,048 rounds evicted one half while the other's witness was down | That half counted as delivered | It is now undelivered, and a proposer's excess is evicted from the height at which it has the most |

Keeping acknowledged proposals of an unknown schedule was rejected by argument: any validator could occupy a slot with its own.

**Limit.** A proposer can still displace its own proposals, as the fault model says. At a witness that is behind, that includes a complete pair (by reading).

**Test.** `test_bug_914_*` in `crates/protocol/replica/tests/protocol/double_proposals.rs`. The original first case records the evidence, once its set-up no longer waits for the delivered state.

**Cost.** While a validator is absent, lost proposals stay undelivered. A restart then sends up to 1,024 of them to each validator again, 8 per second. Not timed.
