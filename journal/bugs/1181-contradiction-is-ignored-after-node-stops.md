# Bug 1181: in a halt, `verify` and `audit` pass an abandoned branch if the contradicting node then stops

Found by a model tester. It is a remaining case of [bug 1121](1121-audit-passes-abandoned-branch-in-halt.md), and no regression.

**How it showed.** The only answering node served another block at the trusted header's height, and stopped 5 s later. Both commands exited with 0, and quoted the contradiction.

**Cause.** After the first confirmation failed, `confirm_header` asked the nodes again. Only that second attempt decided whether the command was offline.

**Fix.** A status request runs concurrently with the first attempt. If a node answers it, or the attempt fails with an error code or a hash mismatch, neither the trusted nor the stored header confirms offline.

**Options** (by reading). The first error alone does not suffice: with a second, stopped node it can be a timeout.

**Cost** (counted). One concurrent status request to each node. A command fails if its only answering node stops before it confirms anything. A second run is then offline.

**Test.** `test_bug_1181_*` in `testing/regressions`.
