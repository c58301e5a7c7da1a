# Bug 840: An upgraded node cannot fetch evidence from peers that all run 04284e4

A model tester found it on 3a4ee6e.

**How it showed.** A double proposal is recorded. An upgraded, pruning node with an empty disk still answers `/v1/evidence` with 410 after 30 s, although its peers hold the block (2 of 2 runs). The fix of bug 308 caused this.

**Cause.** `fill_evidence` (crates/node/sync/src/backfill/memberships.rs) sends only `Request::Evidence`, which 04284e4 refuses. The fetch of the block was removed, with its test.

**No longer reachable.** The mesh protocol is version 4, and that of 04284e4 is version 3, so the two never connect, and every peer answers `Request::Evidence`.

**Test.** `another_wire_version_gets_a_reply_and_no_session`.
