# Bug 967: after a key rotation, damaged nodes still wait for each other

A model tester found it on ad3e0e24. These are remaining cases of bug 931.

**How it showed.** Every node had lost a segment above its checkpoint and below a key rotation. Each block was intact on some node, but finality did not resume.

**Causes.** A node connected to the validators of its newest stored transition only if a third of the stake had changed keys, so it refused a smaller validator's new key.
And a node that waited for that transition served its blocks only if the transition's own block was intact.

**Fix.** It connects to those validators whatever stake has changed keys, and takes the served header from the stored transition if the block is damaged (Y11).

**Cost** (counted). While a node waits without that block, it reads the stored transitions at each retry.

**Test.** `testing/system/storage/test_mutual_repair_after_rotation.py`.
