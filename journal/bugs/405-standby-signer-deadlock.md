# Bug 405: A signer's restart deadlocks a primary and its standby

Found by an independent model tester.

**How it showed.** The standby got the signer, the primary kept all peers, and the chain halted for good.

**Cause.** The signer and the peers each serve one process per key, and neither holder released its grant.

**Fix.** A node that its signer refuses as busy, or that has had no reply for 4 s, closes its mesh sessions. A new session needs the signer's signature, so only the holder can open one.

**Test.** `test_bug_405_signer_restart_does_not_deadlock_primary_and_standby` fails on 04284e4.

**Cost.** A node whose signer is down for over 4 s stops following the chain until the signer returns.

**Since rule version 4** the process tests are `test_chain_resumes_after_each_restart_*` in `testing/system/failover`.
