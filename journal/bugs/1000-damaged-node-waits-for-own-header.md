# Bug 1000 (open): a damaged validator waits for a header that only it stores

A model tester found it, as remaining cases of bugs 931 and 967. The first case is also in 04284e4.

**How it shows.** All nodes crash while a needed validator is one block ahead, and it loses its checkpoints. With an old `trusted_header`, or an old genesis and a rotated key, finality does not resume.
Nor does it if the only holder of a lost segment is below the others' trusted header or key rotation.

**Cause** (read). `select_header` trusts the newest stored header, and `TrustedPeers` lists only the peers that supply it.

**Failed attempt** (23a96270, reverted). A peer whose tip was one of the 16 nearest stored ancestors of that header was listed too.
And a stalled node fetched a gap's blocks, but no state, from any peer that supplied the parent of the stored block above the gap.
The test passed, but a listed peer could later supply the state of another history ([bug 1022](1022-lower-peer-bypasses-trusted-header.md)), which is worse than a halt.
The halts of bugs [1020](1020-damaged-node-alone-stores-rotation.md) and [1021](1021-intact-peer-over-16-blocks-lower.md) also remained.

**Other options** (by reasoning). Trusting the parent instead would admit a peer that has another block at the newest height, and fail where peers have pruned the parent.
Fetching a gap from every peer would let a second network of former keys fill it (bug 911).

**Fix to try.** The model tester of bug 1022 suggests adding a rule to that attempt: take no state above the trusted height from a peer that has not supplied the header. No time was left to test it.

**Test.** `testing/regressions/test_bug_1000_*`, an expected failure. The aged case can pass, since its set-up does not always leave the peers lower.
