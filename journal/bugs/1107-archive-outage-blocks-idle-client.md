# Bug 1107: an archive outage fails every call of an idle client

Found by a model tester. It is a regression from the fix of bug 1085.

**How it showed.** The nodes' shared archive store was unmounted. Every read and payment of a client whose stored head was archived timed out (O61).

**Cause.** A node answers `overloaded` for an archived block that it cannot read, and that failed the survey's comparison of the stored head.

**First fix.** Both libraries skipped a height once every node that answered the survey had reported an archive outage for it.
They recognize the outage by its message, which 04284e4 also sends.

| Option, compared by reasoning | Result |
|---|---|
| Skip after one node's refusal | Hides a fork that another node reveals, like bug 1100 |
| Count every `overloaded` | Load hides a fork |
| Require every listed node | One stopped node restores the bug |
| **Require every node that answered the survey** | Chosen at first |

**Tests.** `testing/system/light_client/test_stored_head_comparison.py`.

**Cost** (counted). In an outage, the comparison goes to every node.

## Second fix

The skipped head was not stored, so a fork below it stayed undetected after the outage, as in 04284e4. The condition also caused [bug 1127](1127-lagging-node-in-archive-outage.md).
The rule of [bug 1108](1108-one-pruned-node-hides-fork.md) replaces it: the head is stored, and compared once a node serves its height.
