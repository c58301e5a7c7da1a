# Bug 1121: `audit` passes an abandoned branch in a halt

Found by a model tester. The fix of [bug 1101](1101-partitioned-node-fails-audit-with-trusted-header.md) had reopened it.

**How it showed.** The listed nodes had halted on the kept branch, below a `--trusted-header` of the abandoned branch.
The audit of the abandoned directory passed. Its only warning had an empty cause, "()".

**Cause.** `confirm_later_header` counted nodes that are unavailable below the trusted header's height as stopped, even if their head was not in the audited history.

**Fix.** That exception is reverted: if a node gives a verified header, the nodes must confirm a block above the trusted header. The audit's messages omit an empty cause.

**Options.** The exception could apply only if the source contains the nodes' head. That could fix both bugs, but was not tried, because no time remained for an independent test.

**Test.** `testing/system/audit/test_audit_above_halted_nodes.py`.

**Cost** (not measured). That reopened bug 1101, a refusal of an intact source, until its second fix.

## A restarted node

A node that has restarted in the halt answers only "the node has not caught up yet". It gave no verified header, so it counted as stopped, and the audit passed
on the trusted header alone. `verify` did too, and both also fell back to the stored header.

**Fix.** Both commands work offline only if no listed node answers. Any error code of the API, or an answer to a status request, counts as an answer.

**Cost** (counted). One status request to each node, and up to 2 s, before an offline confirmation. Both commands refuse while every answering node is catching up or overloaded.

**Test.** The case `is_restarted`, and `test_bug_1121_answering_node_prevents_the_offline_confirmation` in the file of bug 1140.
