# Bug 964: below `resolved_fork_height`, restarted nodes refuse the swap that would end a halt

A model tester found it on ad3e0e24. It came with the fix of bug 894.

**How it showed.** After a restart during a dispute, every node reported `syncing`, and `qledger swap` failed with "the node has not caught up yet".

**Cause.** Only a new block showed that a head is of the kept branch (F5), and a halt has none.

**Fix.** A validator also takes its head as kept once validators with a supermajority have it, by the messages of F1. Only such a head can be extended. This restores every read during the halt.
Exempting the routes of `swap` from F5 was rejected by argument: the command would read the membership of an abandoned branch.

**Cost** (not measured). One set of validator ids while F5 holds.

**Limits.** An observer gets no F1 messages, so one that starts in such a halt answers only after the next block.

**Test.** `testing/regressions/test_bug_964_*.py`.

**Since rule version 4** the process tests are `test_swap_ends_a_dispute_after_a_restart_*` in `testing/system/recovery`.
