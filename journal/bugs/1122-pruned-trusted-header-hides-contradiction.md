# Bug 1122: A pruned trusted header hides that the listed nodes contradict the source

A model tester found it. It is a remaining case of bugs [1098](1098-stale-trusted-header-overrides-listed-nodes.md) and [1039](1039-audit-passes-abandoned-branch-with-pruned-nodes.md). 913b5352 has it too.

**How it showed** (measured). A store had only the abandoned branch, up to height 320. The listed node served other blocks from height 257 on.
`audit --to-height=150` failed. With the abandoned header 200 as `--trusted-header`, it passed, and reported only that the node lacks height 200.

**Cause** (by reading). A trusted header at or above the last audited height skips the search that sets `mismatch_height`. `check_node_agreement` ignores a pruned height.

**Fix.** The rule of [bug 1039](1039-audit-passes-abandoned-branch-with-pruned-nodes.md#the-last-case): the search runs with any trusted header, and a contradicted block fails the audit.

**Cost** (by reading). That also refuses a correct trusted header below the fork, which this source cannot distinguish. It passes with a node that serves the audited height, or offline.

**Test.** `test_bug_1122_*` (extended), in the file of bug 1098.
