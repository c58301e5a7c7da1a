# Bug 860: the operator guide's node-by-node upgrade halts the chain

A model tester found it. A network of 04284e4 finalized nothing from the second upgraded node until the last, and the upgraded nodes reported only a recovering signer.

**Cause.** The mesh protocol is version 4, which only the changelog and the log said.

**Fix.** The guide asks for a coordinated restart when that version changes, and `status` names both versions at a node that is not live. The halt between the restarts remains.
Staying compatible with version 3 was rejected: `Status`, `Rejoin`, the lane messages and relayed recovery statements all changed, and the design keeps no code for an old protocol.

**Test.** `testing/system/monitoring/test_protocol_mismatch_status.py`.

**Cost.** None.

**Update.** The handshake now [negotiates its version](../wire-version-negotiation.md), so later releases need no simultaneous restart. The upgrade from a release up to c2c08686 still does.
