# Bug 1017 (open): with a slow disk at the primary, a standby's void swap replaces a confirmed one

A model tester found it, as the remaining case of bug 983. It also occurs without that fix. 04284e4 was not run.

**How it shows** (measured). As in bug 983, a standby has an unconfirmed swap with a higher sequence, and the operator key is replaced. From then on, the primary's block syncs take 4 s longer.
`swap` exits with 0 there, and the primary is killed. The standby ran `flat` instead of `tree` in 4 of 4 runs. It ran `tree` without its own swap, and without the slow sync.

**Cause** (by reading). The signer's height is at most that of the key's block, so `has_unverifiable_declaration` ends before the standby has that block, and the standby overwrites the signing record (SW7).

**Why it is open.** No fix was tried, for lack of time to test one.

**Option** (by reasoning). Store a declaration only once the signer has left the height that set its operator key.

**Test.** `testing/regressions/test_bug_1017_*`, which is expected to fail.
