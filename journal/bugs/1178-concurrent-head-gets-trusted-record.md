# Bug 1178: a head that a concurrent process stores is recorded as a descendant of the trusted header

**Fixed** under rule version 4 by the [accumulator](../accumulator.md). Two processes' heads are merged only with a proof. The test is `testing/system/recovery/test_client_ancestry.py`. The rest of this file describes the earlier state.

Found by a model tester. It is a remaining case of [bug 1159](1159-stored-head-overrides-trusted-header.md).

**How it showed.** While a process verified a trusted header of the lower branch of a fork, another stored a head of the higher one. A later process with that header returned a balance of the higher branch.

**Cause.** The first process confirmed its head in memory, adopted the higher stored head without a comparison, and wrote the record for that one.

**Fix.** If the adopted head is at least two blocks higher, both libraries store the confirmed head as uncompared before they write the record (K6). The next survey compares it.

**Options** (rejected by analysis). Omitting the record could leave a busy state directory without one, which fails calls once the block is pruned. Repeating the confirmation has no bound while other processes advance the head.

**Cost** (counted). After such a race, one synced file, and up to three requests in the next process.

**Tests.** `test_bug_1178_*` in `testing/regressions`. The case of a head that is stored after the record is expected to fail.

## Open

The fix does not cover the opposite order. A process that started before the record was written imports the confirmed head, and replaces it with its own higher one without a comparison. The record stays valid.
Storing every such imported head as uncompared would fix that. It was not tried: it adds a synced file to ordinary concurrent calls, as for [bug 1160](1160-running-client-changes-branch.md).
