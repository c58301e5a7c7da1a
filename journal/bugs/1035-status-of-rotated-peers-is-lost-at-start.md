# Bug 1035: a validator whose peers have all rotated their keys does not catch up after a slow start

A model tester found it on f8976d08. 04284e4 has it too.

**How it showed.** With 3 million accounts, the ledger opened after the sessions. The validator stayed at its old height, and its status blamed its own key.

**Cause.** The driver dropped the peers' `Status` while no replica ran. An unknown key receives no `ResendRequest` (N17), and a running chain does not repeat the message.

**Fix** (N20). The driver keeps each connected peer's latest `Status`, and passes those of unserved keys to each new replica, also after a state sync.

**Options** (by reasoning). A request to unserved keys would weaken N17. Closing their sessions would disconnect the node's only sources of blocks.

**Test.** `test_late_replica_syncs_from_rotated_peers` fails without the fix.

**Cost** (counted). One map entry per connected peer, and one insertion per `Status`.
