# Bug 1108 (open): one pruned listed node hides a fork that the others would reveal

A model tester found it. 04284e4 has it too. It is a remaining case of [bug 1085](1085-slow-node-hides-fork.md).

**How it shows** (measured). A client has stored a head of another branch. Three listed nodes have that height, and a fourth, delayed by 0.25 s or 0.33 s, has pruned it.
The command and the SDK reported no conflict in 12 of 12 runs, nor in a later read without that node (M74). With no delay, or one of 0.8 s, they reported it in 12 of 12.

**Cause** (by reading). The slowest node has the highest tip, so K3 asks it first. Its `history_unavailable` counts as a success, which ends the hedged request. The survey then replaces the stored head.

**Why it is open.** No fix was built. The client could skip a height only if no node that answered the survey serves it.

**Test.** `test_bug_1108_*` in `testing/regressions`, which is expected to fail if the pruned node is listed.
