# Bug 3241: a validator that loses its signer drops accepted transfers while its peers sync slowly

Found by a model, in runs of the test of bug 975 after the fix of [bug 3240](3240-signer-request-has-no-deadline.md).

**How it showed** (measured). Under injected stalls of up to 0.6 s, 1 of 15 runs lost 51 of 106 `pending` transfers. With 120 ms added to every sync of the peers, 2 of 4 runs under stalls lost 60 and 82.
No transfer was reported as settled, so a sender that resends loses nothing.

**Cause.** The node has 2 s between its first failed signature and leaving the mesh. A peer refused forwards for 5 s after a sync of over 0.1 s (C27).
If all peers did, the transfers stayed in the node's memory, and its shutdown dropped them.

**Fix** (C27). That refusal only protects latency, so it no longer applies to a sender whose status denies `can_vote`.
A validator denies it from a failed batch signature, if a request to its signer is outstanding, until the response.

**Wrong guess.** The first half alone still lost transfers in 4 of 5 runs (measured). A consensus request has a timeout of 10 s, so the node claimed `can_vote` until it had left the mesh.

**Options** (by reasoning). A flag in `Forward` changes the wire format. Storing the intake at a shutdown adds a file format, and the transfers would wait for the restart.

**Test.** `test_bug_3241_*` in `crates/protocol/replica/tests/protocol/forwarding.rs` and `testing/system/failover/test_transfers_with_unresponsive_signer.py`. The latter passed 10 of 10 runs under stalls.

**Limit.** A peer of an earlier release still refuses. The node still drops what no peer takes within those 2 s.

**Cost** (not measured). The forwards of a validator that cannot vote may enter a lane with a slow disk, and be sealed twice after a missed deadline.
