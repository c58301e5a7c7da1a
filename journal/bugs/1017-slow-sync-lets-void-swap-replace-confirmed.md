# Bug 1017: with a slow disk at the primary, a standby's void swap replaces a confirmed one

A model tester found it, as the remaining case of bug 983. It also occurs without that fix. 04284e4 was not run.

**How it shows** (measured). As in bug 983, a standby has an unconfirmed swap with a higher sequence, and the operator key is replaced. From then on, the primary's block syncs take 4 s longer.
`swap` exits with 0 there, and the primary is killed. The standby ran `flat` instead of `tree` in 4 of 4 runs. It ran `tree` without its own swap, and without the slow sync.

**Cause** (by reading). The signer's height is at most that of the key's block, so `has_unverifiable_declaration` ends before the standby has that block, and the standby overwrites the signing record (SW7).

**Fix** (SW7). The node stores the swap at once, as before. It confirms it only once the signing record has a height above the key's block. The signer does not sync a new height by itself,
so the node stores the swap again when the signer has entered that height. A restarted node does not know which block set the key, and uses its tip.

**Options** (by reasoning, not built). Deferring the store adds states in which the node and its record differ, and a restart can then discard the swap.
A longer wait at the standby does not end in a halt, where it would block every swap that follows a void one.

**Tests.** `testing/regressions/test_bug_1017_*`, and `test_bug_1017_*` in `protocol/pending_changes.rs`. The tester's script passed in 6 of 6 runs, which include a killed signer, and a restarted or killed standby.

**Cost.** With the 4 s delay, `swap` took 4.0 to 4.1 s in 5 runs, and 0.2 s in one run without it (measured). At most one more sync of the signing record per start or key replacement with an unrecorded swap (counted).
If the key's block is not durable within 10 s, `swap` exits with 3 (by reading).
