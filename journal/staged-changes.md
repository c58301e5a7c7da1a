# Changes are staged until the new quorum is ready

**Problem.** `approve`, `submit` and each proposer predicted from unsigned gossip whether a change would leave a quorum. Voters could not check that, so a faulty proposer, or a failure after the
check, halted the chain (bugs 920, 955). A withheld change blocked earlier ones (957), and a rotation was only warned of (703).

**Choice.** A block stages the action, and a later block activates it with signatures of a quorum of the new membership (C34). The options below were compared by reasoning.

| Question | Chosen | Rejected |
|---|---|---|
| Where is the staged action? | In the progress, so clients' memberships keep their format | In the membership: both SDKs would have to encode every action |
| How is a superseded change kept from returning? | Staging uses its sequence number. That costs a second epoch | A second counter in the progress: offline approvers would need it, and whether a block starts an epoch would depend on more than its body |
| One block instead of two? | No | Signatures on pending changes give no agreed order of superseding, which is bug 957 |
| How is a signature's age measured? | In heights, and by the proposer also from its arrival, because ten heights last an hour in a halt | Block time was built first: once blocks take over half of the window, no signature arrives in time. A limit from the block's own time would invalidate a disputed block when it is proposed again |
| Who signs for a new key without a second node? | `submit --validator-key`, which accepts the pause | A node that holds both keys would have to change its mesh identity and its signer while it runs |
| The upgrade from version 3? | Staged, because no earlier block can hold a change to version 4 | Keeping the announcements of rule support for one use |

**Costs.** A quorum change takes two epochs and about two more blocks. While an action is staged, each validator broadcasts one signature per block.
`membership list` shows the staged action without a proof.

**Before the upgrade.** At first nothing checked a change under rule versions 1 to 3, and the simulator's seed 100000173 halted on an added validator that could not vote. By reasoning:

| Option | Result |
|---|---|
| Stage it there too | Stored blocks hold such changes with immediate effect, and nothing in a block tells them from new ones |
| Refuse every change that alters the quorum | An upgrade waits for a validator with a lost key, because it must keep the margin. That chain could never upgrade |
| Also accept a removal or rotation, if the other voting validators form the new quorum (chosen) | It predicts from one node's view, so a validator that fails just afterwards can still halt the chain. It never relies on a new key or node |

A stolen key that the quorum needs is rotated after the upgrade. `upgrade --rule-version` was deleted, because nothing checked the executors for a step to version 2 or 3, which admit no transaction.
