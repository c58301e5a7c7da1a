# Bug 1069: a restored backup brings back a reverted program

**Fixed** by [a replacement of the mechanism](../executor-programs-and-health.md). Only the configuration names programs. `testing/system/governance/test_executor_programs.py` has the scenario.
The rest of this page describes c2c08686.

A model tester found it on 913b5352 and 04284e4.

**How it showed** (measured, 2 of 2 runs). `[executors.flat]` named build X. The operator swapped to a faulty build Y, made a backup, and swapped back to X.
After the documented restore the node ran Y, and caused a dispute.

**Cause.** The procedure said only to name the current program under `[executors]`. That ends a recorded swap only if it changes the table.

**Mitigation.** The procedure now names all current programs, and deletes the backup's `programs.json` and its copy. The node is unchanged.
A manual step is no fix, so this bug stays open with [bug 952](952-replaced-disk-reverts-swapped-program.md).

**Options** (not built). The node could discard both files when it detects a copied directory. But it cannot know whether a swap followed the backup,
and usually the recorded program is the patch and the configured one is faulty.

**Cost.** The operator deletes two files.

**Test.** `testing/regressions/test_bug_1069_*` deletes the files that the manual's step names. With the earlier text, its transfer had no result.
Its case without that step is expected to fail, and did in 2 of 2 runs on f57c140a.
