# Bug 3343: if the only holder of a manifest's base fails, no second manifest can be proposed

A model tester found it. It breaks F8: a manifest can be superseded.

**How it showed** (measured). After a fork, the only disk with the base is lost between `restart propose` and the other nodes' download. They adopt the manifest, move their own blocks to `discarded/`,
and log "no connected peer holds the trusted header" without end, also after a restart. `restart propose` then fails with "no listed node gave a head", although three nodes have the blocks up to the fork. No remedy is documented.

**Cause.** `establish_trust` (`crates/node/node/src/state_sync/trust.rs`) waits for the base before the node has a ledger, and `/v1/restart` takes its head only from that ledger. `select_base` accepts only a node's head.
`restart apply` and `find_restart_peers` also move the blocks before any peer has shown the base.

**Fix.** After 5 s without a holder of the base, `/v1/restart` serves the waiting ledger, and no other route does. A second manifest then continues the blocks that the nodes have kept.
The delay keeps a proposal from seeing the intermediate head of a node that is about to reach the base.

**Left.** No replica runs meanwhile, so the operator must name each validator with `--omit`, and validators with incomplete records need a third manifest (measured). The blocks in `discarded/` cannot become the base.

**Test.** `testing/system/recovery/test_proposal_after_lost_base.py`.
