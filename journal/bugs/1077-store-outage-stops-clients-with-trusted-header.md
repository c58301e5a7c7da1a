# Bug 1077: An archive outage stops clients with an archived trusted header

**Fixed** under rule version 4 by the [accumulator](../accumulator.md). A record of the trusted header needs no request, and a stored head needs only a proof, which no archive holds. A client that never verified the header still needs its block. The test is `testing/system/recovery/test_ancestry_after_pruning.py`. The rest of this file describes the earlier state.

Found by a model tester. It is a remaining case of bug 521.

**How it shows.** While the nodes' archive store is unavailable, new payments of clients that have already verified their trusted header end as unknown.

**Cause.** Each new process requests that block, and uses its record of the check only after `history_unavailable` or for a retired epoch.

**Options.** Using the record after `overloaded` passed the test, and was undone because of [bug 1100](1100-store-outage-hides-other-branch.md).
Skipping the request whenever a record exists also passed it, and has the same defect.

**Fix.** The record shows that the stored head descends from the trusted header, and since [bug 1108](1108-one-pruned-node-hides-fork.md) the client knows whether it has compared each later head.
If no listed node serves or contradicts the block, both libraries accept the record after the survey, unless a head from that height on is uncompared (K6).

**Limit.** An earlier release that shares the state directory can replace a head without a comparison or a record.

**Cost** (counted). In an outage, one more request to each listed node.

**Tests.** `test_bug_1077_*` in `test_sdk_state.py`. The case of an idle client is expected to fail.

## Open

A client without a record, or whose stored head no node serves either, still fails. The nodes then give the same answers as in bug 1100, where they are on another branch, so accepting them would restore that bug.
