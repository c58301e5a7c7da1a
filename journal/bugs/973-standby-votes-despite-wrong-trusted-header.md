# Bug 973: a standby votes despite a wrong trusted header

**Resolved by the [spare](../spare-as-observer.md).** No node replaces its `trusted_header` by the signer's. The rest describes the standby of c2c08686.

A model tester found it. The fix of bug 940 caused it.

**How it showed.** A standby whose `trusted_header` was not in the chain voted after the failover, although its peers stored another block at that height.

**Cause.** The node took a header that no peer supplied for a pruned one, and trusted the signer's. It compared the configured header only with its own ledger, which started above that height.

**Fix** (Y11). Once it has reached the signer's header, the node requests the configured height from its peers. It stops if one supplies another header with a valid certificate.

**Options** (by reasoning). Before the state sync the node lacks the memberships to verify a certificate, so one faulty peer could prevent every failover.

**Limit.** A wrong header cannot be told from a pruned one if no connected peer answers with that height within 2 s. A peer with a former quorum's keys can stop a standby whose header is pruned.
An expected-failure test shows the first case.
It has no fix that keeps bug 940 fixed: once a height is pruned everywhere, a right and a wrong hash get the same answers. The standby then follows the chain that its own signer has verified since the standby's start.

**Test.** `testing/regressions/test_bug_973_*`. It failed without the fix.

**Cost** (counted). One request to each peer at a failover that uses the signer's header, which takes 2 s if a peer does not answer.

**Since rule version 4** the process tests are `test_spare_with_a_wrong_trusted_header_*` in `testing/system/failover`.
