# Bug 303

Found in 04284e4 by a model tester. Unavailable old batches kept an observer from fetching new ones.

**Cause.** Each pass began at the oldest incomplete block, and had a limit.

**Fix.** Recent and older blocks have independent tasks, and each tries all of its blocks before it repeats one. `QledgerHistoryIncomplete` alerts on a lasting backlog.

**Cost.** Up to 13 concurrent backfill requests for blocks, batches and evidence, instead of 4. Speed was not measured.

**Test.** `test_bug_303_*`. The one in `testing/system/sync/test_backfill_with_unavailable_batches.py` failed on 04284e4.
