# Bug 858: `node abandon-block` refuses a signer that is several blocks ahead

A model tester found it in the fix of bug 417. After a restore of all nodes, a remote signer had seen five more blocks, and the runbook could not end the halt.

**Cause.** The signing record had one used slot, so the command could protect only one abandoned height, and refused more. `status` said only that the signer was recovering.

**Fix.** The record keeps the used slot and the parent's round in `abandoned_slots`, and closes round 0 of all abandoned heights (G13). `status` says that the signer is ahead.
An option that names the highest abandoned height was rejected, because it adds a manual step and protects no slot.

**Test.** `test_bug_858_*` in `testing/regressions`.

**Cost.** The signing record has version 4. A block that needs this signer takes a second round at each abandoned height.

## Later rounds

The record did not know in which later rounds its key had signed below its parent, so those were open again. It now has `round_history`: the 64 highest
rounds with their heights, and one upper bound for all others. Keeping the latest 64 was rejected: one bound for the older ones would close the rounds of the longest halt at every height.

**Tests.** `test_bug_858_signer_signs_no_round_of_an_abandoned_height_again`, and `test_bug_858_*` in `crates/safety/signer` and `crates/safety/types`.

**Cost** (counted). At most 784 bytes in each write of the record. If blocks need this signer, an abandoned height can take as many failed rounds as the 65th highest recorded round, plus one.
A record has no history from before its creation or its upgrade from version 3.
