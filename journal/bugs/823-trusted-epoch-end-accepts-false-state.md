# Bug 823: If its trusted header ends an epoch, a client accepts a false balance that only replaced validator keys have certified

**Open.** A model tester found it on 04284e4.

**How it showed.** All validators rotate their keys, and a later block H ends an epoch. A new client trusts H's true header. Its only node serves transitions that keep the genesis keys, and H with another state root, signed by those keys. `qledger balance` and the SDK report the false balance as verified (8 of 8 runs). For H + 1 both refuse it.

**Cause.** A block hash commits neither to the block's own result nor to its voters. `fetch_trusted_header` (crates/client/src/survey.rs, and the SDK's session.py) compares only the hash. `next_membership_hash` authenticates the voters of every block but the last of an epoch.

**Elsewhere** (not run). Any receipt of H, and the node's `trusted_header`. After a needed validator's rotation, finality pauses at exactly such a block, so `qledger header` prints it.

**Suggested fix.** Use the result of a trusted epoch end only after verifying its child, whose `parent_result` the new membership certifies. Let `qledger header` avoid such a block.

**Test.** `testing/regressions/test_bug_823_trusted_epoch_end_accepts_false_state.py`, an expected failure.
