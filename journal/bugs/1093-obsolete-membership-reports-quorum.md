# Bug 1093: a standby whose peers are no quorum after a swap keeps the signer

**Resolved by the [spare](../spare-as-observer.md).** A spare follows the chain, so it judges a quorum by the current membership and swaps (G16). The rest describes the standby of c2c08686.

A model tester found this case of [bug 910](910-isolated-standby-keeps-the-signer.md).

**How it shows** (measured). The standby reaches two other validators, and a swap leaves those three with two implementations.
After a failover, the chain halts until the standby is stopped: in 3 of 5 runs with a7cdec08, and in 3 of 3 without it.

**Cause** (by reading). With a7cdec08, the standby reported a quorum by its obsolete membership. Without it, any node that has reached one validator keeps the signer.

**Why it is open.** a7cdec08 was reverted. [Bug 1091](1091-partitioned-primary-reclaims-signer.md) lists the options.
The signer has no evidence that the waiting node reaches more, because that node cannot authenticate to a peer.

**Test.** `test_bug_1093_*` in `testing/regressions/test_bug_910_*`, which is expected to fail.
