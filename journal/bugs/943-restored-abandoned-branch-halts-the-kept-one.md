# Bug 943: a restored backup of a longer abandoned branch halts the kept chain

**Closed by the [restart manifest](../restart-manifest.md).** Votes of a discarded branch are invalid in the new incarnation (F5).
The text below describes the earlier design, whose rules F5 to F8 and tests are gone.

**Open in part.** The model-written test of bug 894 showed it. After the fork procedure, one validator was restored from a backup above the kept branch's height, and no block followed.

**Causes.**

1. The node returned the votes in its last certificate to their signers (C19). All three took them for another process's, and stopped voting.
2. With that fixed, it compared the kept branch's proposals with those beside its own blocks. The three other validators were jailed within ten blocks, and it was the only proposer left.

**Fix.** A start ignores the votes of stored certificates that may be abandoned, and a node compares no proposal beside a block until a new block has extended its head (F6).
Ignoring such votes and evidence at their receivers was rejected by argument: it would disable C19 and P5 until the kept branch reaches `resolved_fork_height`.

**Test.** `test_bug_894_and_943_*` in `testing/regressions`, seen to fail for each cause, and `test_bug_943_*` in `crates/protocol/replica/tests/protocol/double_proposals.rs`.

**Cost** (not measured). Below `resolved_fork_height`, a restarted node finds no double proposal in its stored blocks until its first new block.

**Open.** If the restored validator starts together with the others, the chain still halts. The fix's commit changed the test to restore it into a running network, and a model tester restored the first case.
On 47d2cf16 no block followed in 4 of 4 runs (observed for 8 to 60 s), of which one started the restored validator 5 s later. `node rejoin` at the three others ended the halt (1 run).
By reading, G12 makes their records incomplete, because they had seen their own votes of the abandoned branch. They then need a statement of every validator (C18), and one from that branch never counts.
Counting that statement would be unsafe: its height is unproven, so it could as well come from a holder of later kept blocks (bug 1030). Such a validator equals an absent one, which also needs the rejoin. The case is an expected failure.

**Limits.** A Byzantine validator that kept the abandoned branch can still send both. The signatures are genuine.
