# Bug 858: `node abandon-block` refuses a signer that is several blocks ahead

A model tester found it in the fix of bug 417. After a restore of all nodes, a remote signer had seen five more blocks, and the runbook could not end the halt.

**Cause.** The signing record had one used slot, so the command could protect only one abandoned height, and refused more. `status` said only that the signer was recovering.

**Fix.** The record keeps the used slot and the parent's round in `abandoned_slots`, and closes round 0 of all abandoned heights (G13). `status` says that the signer is ahead.
An option that names the highest abandoned height was rejected, because it adds a manual step and protects no slot.

**Test.** `test_bug_858_*` in `testing/regressions`.

**Cost.** The signing record has version 4. A block that needs this signer takes a second round at each abandoned height.

**Limit.** The record does not know in which later rounds its key signed at the heights below its parent, so those are open again, as at a restored validator.
