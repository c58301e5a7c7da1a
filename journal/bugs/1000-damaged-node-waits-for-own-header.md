# Bug 1000 (open): a damaged validator waits for a header that only it stores

A model tester found it, as remaining cases of bugs 931 and 967. The first case is also in 04284e4.

**How it shows.** All nodes crash while a needed validator is one block ahead, and it loses its checkpoints. With an old `trusted_header`, or an old genesis and a rotated key, finality does not resume.
Nor does it if the only holder of a lost segment is below the others' trusted header or key rotation.

**Cause** (read). `select_header` trusts the newest stored header, and `TrustedPeers` lists only the peers that supply it.

**Why it is open.** No fix was tried, for lack of time. The tester suggests trusting a stored ancestor too, and fetching a gap from any peer under the stored child's hash.

**Test.** `testing/regressions/test_bug_1000_*`, an expected failure.
