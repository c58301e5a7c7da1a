# Bug 994: after a key rotation, the fork procedure halts, and `node rejoin` restarts the ledger

A model tester found it on 50419b25. The fix of bug 963 caused it.

**How it showed.** The only holder of the kept branch had rotated its key. The emptied validators stayed at height 0, and after `node rejoin` began a third history without the confirmed payments.

**Cause.** Up to `resolved_fork_height`, block sync asked only the validators of the node's own tip. At the genesis, a rotated key or a joiner counted as an observer.

**Fix** (F7). Below that height, the node verifies the transitions of each peer that its tip does not name. A peer whose last membership has its key counts as a validator.

**Options** (by reasoning).
- Asking observers when no validator has the block would reopen bug 963 until the holder starts.
- A state sync would not do, because a short branch has no checkpoint.

**Limit.** `node rejoin` at emptied validators with a quorum still starts from the genesis if no holder of the kept branch is connected.

**Test.** `test_bug_994_*` in `testing/regressions`. Its case without pruning failed without the fix. The tester's script passes.

**Cost** (counted). One request per second to each such peer, only while the node is below `resolved_fork_height`.

## `node rejoin`

**Cause.** The permit ignored peers that block sync had not used yet, or may not use: an observer below the fork, or a peer that needs a state sync.

**Fix** (C20). Before it accepts a permit, the node asks each connected peer for a certified header above its tip. The command waits while one is proven, and exits with 3 after two minutes without a block.

**Options** (by reasoning). Refusing on a claimed height would let any peer block a rejoin without a certificate, and also the runbook's rejoin beside a validator of the abandoned branch.

**Limits.** The check runs once per permit, so a peer that connects afterwards does not revoke it. If every validator is emptied, they need no permit, and start from the genesis.

**Test.** `test_bug_994_rejoin_waits_while_a_peer_proves_later_blocks`.

**Cost** (counted). Up to four requests per peer and attempt, and 10 s if a peer does not answer. A peer that proves a block and withholds it blocks the rejoin until it is disconnected.
