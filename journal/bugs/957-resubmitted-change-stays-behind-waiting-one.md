# Bug 957: a change stays behind a waiting one, even if it is submitted again

**Fixed in version 4.** No change waits in the pool, and a later one [supersedes the staged one](../staged-changes.md). The tests are in `testing/system/governance`. The rest of this file describes c2c08686.

**Open in part.** A model tester found it in the fix of [bug 920](920-pending-change-recorded-after-a-failure.md).

**How it showed.** The replacement of an operator key and then `--min-implementations=4` were submitted in a halt, and a validator failed. No `submit` could record the replacement.

**Cause.** Earlier changes wait for the latest, and a repetition left the order unchanged.

**Fix.** A submission makes its change the latest at that node. A peer's repetition still does not.

**Open.** Peers cannot tell that submission from a repetition, so only that node proposes the change, and an observer never does.

**Options.** Neither was built. Proposing the latest change that keeps a quorum would record one that the operators have superseded on purpose, which cannot be undone.
Passing the new order on needs a new message, with which one faulty peer could do the same.

**Tests.** `test_bug_957_*` in `protocol/pending_changes.rs`, where the peers' case is an expected failure.

**Cost** (counted). One sync and one broadcast per repeated `submit`.
