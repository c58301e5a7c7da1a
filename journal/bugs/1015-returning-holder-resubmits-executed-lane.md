# Bug 1015: a validator that was stopped during a rotation resubmits the executed lane

**Fixed in version 4.** [A rotation keeps the lane](../rotation-keeps-lane.md), so nothing is copied. The test is `test_returning_holder_resubmits_nothing` in `testing/system/governance`. The rest of this file describes c2c08686.

A model tester found it while testing 08da145e, the reverted fix of [bug 998](998-rotation-duplicates-expire-backlog.md). It also occurs without that commit. 04284e4 was not run.

**How it shows** (measured with 08da145e). A validator holds 1,572,864 transfers of another's lane, and stops. The owner's key is rotated, and all settle. When the holder starts,
the backlog rises to 950,273 duplicates, and falls by 2,048 a block. At the holder, 7 of 17 new transfers took over 2.5 s. None was lost.

**Cause** (by reading). A takeover claim is broadcast once (C26). The returning holder has received none, so it resubmits the whole lane, and the duplicates use the burst pool.

**Attempt** (c1009466, reverted). In its turn, a holder loaded the batches into a `TakeoverQueue` in memory. Once it had caught up and stored a block at most 1 s older than its turn,
it resubmitted the units that had neither executed nor expired. A shutdown ended the wait for a recent block, and so did 30 s.

| Option | Result (measured) |
|---|---|
| Wait only for the catch-up after a start (C18) | Fixed a stopped holder, but not a paused one |
| Also wait for a recent block (c1009466) | Both cases passed, but a model tester saw `paused` fail once, for an unknown reason. It lost pending transfers: bugs [1123](1123-takeover-wait-loses-synced-batches.md), [1124](1124-shutdown-loses-takeover-queue.md) and [1125](1125-successor-rotation-loses-takeover-queue.md) |

**Why it is open.** Those losses are worse than duplicates. By reading, a fix must keep the batches in the batch log, and delay the takeover claim, until it has resubmitted them. That was not tried.

**Test.** `testing/regressions/test_bug_1015_*`, whose cases `stopped` and `paused` are expected to fail. It passed if the holder was not stopped.
Its set-up waits for at least the submitted count: under load the backlog had two more bulks, and a wait for equality never ended.
After the revert, the set-up stalled in 3 of 4 runs. In one traced run it had ignored 17 responses with status 429. It now repeats those requests, and both cases fail as expected (1 run).
