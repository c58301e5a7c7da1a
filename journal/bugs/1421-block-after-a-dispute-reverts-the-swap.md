# Bug 1421: the block after a dispute could still revert the swap that ended it

**How it showed.** `test_operator_key_change_reverts_no_swap` failed in 2 of 16 runs on a loaded machine. The node logged that a new operator key had revoked its swap, and the chain halted at the next trigger.

**Cause.** The disputed body has no declaration, so the next block must record the swap. That block is due at once. By SW6 its proposer put the swap before the key's replacement only if it had received the
validator's announcement of its contradiction, which that validator sends after it has processed the same certificate.

**Fix.** The proposer also uses what it already has: the dispute certificate of the previous height, in which that validator's prevote differs from another.

**Limit.** A proposer that stored no such certificate, or one without that validator's prevote, still depends on the announcement. A revoked swap is reported as before ([818](818-operator-key-change-reverts-swap.md)).

**Cost.** In the one block after a dispute, a swap that a stolen key signed for a validator on either side can be recorded beside that key's replacement. The new key can undo it.

**Test.** `test_bug_1421_*` in the replica's `pending_changes.rs`. The test of bug 818 then passed 56 of 56 runs on the same machine.
