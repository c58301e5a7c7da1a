# Bug 806: A validator that missed key rotations does not catch up from those peers if their source address is not their listening address, and a halt continues

A model tester found it on 04284e4.

**How it showed.** The validators listen on 127.0.1.x, as in the operator guide's rehearsal, so they connect from 127.0.0.1. Validators 0 and 1 rotate their keys while validator 3 is down. Validator 2 fails, and validator 3 returns with its disk. It stays isolated, and no block follows in 30 s (5 of 5 runs). With every listener on 127.0.0.1, finality resumes.

**Cause.** The dial to the registered address fails on the key. The node accepts the peer's own session, but `find_address` (crates/node/network/src/peers.rs) sends block requests to that session's source address, where nothing listens.

**Fix.** A node records which key answered at a registered address, and sends that key's requests there (N25). An address in the hello was rejected: any unknown key could then make a node resolve and dial a host of its choice. So a node whose reachable peers all have new addresses that differ from their source addresses still needs `seeds`.

**Test.** `test_bug_806_*` in `crates/node/network/tests/mesh/requests.rs` and `testing/system/sync/test_catch_up_from_rotated_peers.py`.

**Cost.** None.
