# Bug 925: a mesh outage moves the signers to standbys, and the chain stays halted

A model tester found this regression from the fix of bug 910. Three validators had standbys, and no block followed a 15 s mesh outage.

**Cause.** Any node could replace one that was isolated for 10 s, although it was equally isolated. The standbys then could not dial each other (bug 933).

**Fix.** Isolation only reverts a failed takeover: the holder has reached no validator since its admission, and the challenger has the client key that last did.

| Option (by reasoning, not run) | Result |
|---|---|
| Undo the fix of 910 | Reopens its whole halt |
| Any node replaces one that never reached a validator | Nodes that start before their peers alternate, and the standby can end with the signer |
| Priority by the order of `--client-key` | Existing deployments have an arbitrary order |

**Test.** `test_bug_925_finality_resumes_after_a_mesh_outage`. The test of 910 is unchanged.

**Cost** (not measured). As in 04284e4, a holder that becomes isolated later keeps the signer. So did an isolated standby that connected first after the signer's start, until the second option became safe with the fix of bug 933.
