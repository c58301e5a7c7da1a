# Bug 3041: an archive observer fetches transactions more slowly than the chain finalizes them

A model tester found it.

**How it shows.** With 50 ms blocks, four lanes and a round trip of 80 ms, an observer with `archive = true` completed about 11 of 19 blocks a second. Once its lag reached
the validators' retention, no node had the transactions of 1,013 of 2,290 blocks.

**Cause.** Backfill sent one request for each lane of each block, and one for each block, with four in flight. The cycle of the recent blocks followed the head and never ended, so it also
requested the old blocks, and repeated no block that had failed.

**Fix** (Y14). A request list holds up to 256 requests, and a task has four lists in flight. A cycle ends at the head that it started with.

More requests in flight would not do: the mesh permits eight for each peer, which is 40 a second at 200 ms, and an archive can be the only peer with the history.
A list reuses the existing requests, so the server's reads and the client's checks are the same, and a partly stored block needs no second path.

**Cost.** Wire version 5, which is unreleased, has one more request form. A response can hold a sync thread for 0.1 s longer. Block backfill prefetches up to four lists of about 14 MiB,
outside its transfer budget. The disk still syncs each block and each manifest, which limits the rate on a slow disk.

**Test.** `test_bug_3041_*` in `crates/node/sync/tests/sync/backfill_progress.rs`, on a paused clock.
It requires 256 blocks and their batches within 1.28 s (simulated). With one item in each list, 21 blocks had arrived by then.

On an overloaded machine, the tester's case at 200 ms and 200 transfers/s lost 197 of 1,789 blocks before the fix, and none of 806 and of 1,027 after it (measured). The load slowed the chain in
the later runs. The highest rate of real processes was not measured.
