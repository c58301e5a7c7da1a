# Bug 1107: an archive outage fails every call of an idle client

Found by a model tester. It is a regression from the fix of bug 1085.

**How it showed.** The nodes' shared archive store was unmounted. Every read and payment of a client whose stored head was archived timed out (O61).

**Cause.** A node answers `overloaded` for an archived block that it cannot read, and that failed the survey's comparison of the stored head.

**Fix.** Both libraries skip a height once every node that answered the survey has reported an archive outage for it (K3).
They recognize the outage by its message, which 04284e4 also sends.

| Option, compared by reasoning | Result |
|---|---|
| Skip after one node's refusal | Hides a fork that another node reveals, like bug 1100 |
| Count every `overloaded` | Load hides a fork |
| Require every listed node | One stopped node restores the bug |
| **Require every node that answered the survey** | Chosen |

**Tests.** `testing/regressions/test_bug_1107_1114_stored_head_comparison.py`.

**Cost** (counted). In an outage, the comparison goes to every node.

## Open

The skipped head is not stored, so a fork below it stays undetected after the outage, as in 04284e4.
A node that answers the survey and then neither serves nor refuses the blocks in this way still fails the call during the outage ([bug 1127](1127-lagging-node-in-archive-outage.md)).
