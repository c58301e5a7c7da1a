# Bug 1133: a restore of all validators halts if the newest backup has pruned the others' heads

**Closed by the [restart manifest](../restart-manifest.md).** A node sets aside the blocks that nothing links to the base (F9).
The text below describes the earlier design, whose rules F5 to F8 and tests are gone.

A model tester noticed it, and another reproduced it. It is the case of [bug 1048](1048-fork-workaround-misses-lagging-validator.md) in the restore procedure, and loses no data.

**How it shows** (measured). Three validators are restored from backups at height 10, and one from a backup at about height 130 with `retain_heights = 64`. All set `resolved_fork_height`.
The three download the newer state, but stay at height 10. Their `problem` says that the signer is recovering. Nothing was finalized in 40 s, whether the newest backup had 62% or 7% of the stake.
Without pruning, finality resumes. On 04284e4 it also resumed with pruning (1 run), so this is a regression.

**Cause** (by analogy with bug 1048, not confirmed). No peer has the headers that link the older heads to the newer state.

**Why it is open.** No fix was built. Without the pruned headers, the older nodes cannot tell the newest backup from a newer state of an abandoned branch, which [bug 963](963-abandoned-state-replaces-kept-branch.md) requires them to discard.
Accepting it could replace confirmed payments, and a halt is the smaller harm (by reasoning).
The halt ends once the older nodes have an empty `data_dir`, and the newest backup's head as `trusted_header`. Keep their backups, which have the only copy of the older blocks.

**Test.** `test_bug_1133_*` in `testing/regressions` (extended), which is expected to fail with pruning. It also checks that procedure.
