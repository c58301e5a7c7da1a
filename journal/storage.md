# Storage

## Problem

At 300,000 transfers/s a validator has 12 µs of CPU per transfer, of which the indexes may take under 1 µs. At
15,000/s about 100 ms separate a proposal from the receipt. A crash, a torn write or a flipped bit may cost time but
never an answer. Only the chosen designs were built; each alternative says whether its figure was measured.

[compact-history.md](compact-history.md) later replaced the encodings of records and runs.

## Decisions

**Indexes: sorted runs, not a key-value store.** An earlier benchmark of fjall measured 1.5 to 2.8 µs of CPU and 200 to
287 written bytes per key. A transfer needs three keys, so 4.5 to 8.4 µs (extrapolated). A run is a sorted file of
16-byte postings for an aligned range of heights: sorting integers is cheap, a merge is sequential, and pruning deletes a
file. The cost is one binary search per run for a statement, and the run count grows by 481 a year at one block a second.

**Admission: a hash table per expiry.** Runs alone would make a miss cheap only if all clients used one lifetime. With
mixed lifetimes or presigned load, a miss would read a page of some twenty runs. The table stores 8 bytes per id and is
loaded from the runs at start, in parallel with the state.

**`expired` is derived from the stored blocks,** not from the index. A search reads any block that no run covers, and
repeats itself if it finds damage, so index lag cannot turn a receipt into `expired`.

**Signing record: a checksum and a generation in each sector.** With one slot, a torn write loses the record, and a power
cut at many validators would make many abstain. With two slots and one checksum each, a flipped bit in the newer slot looks
like a torn write, and the older record would be trusted. Per-sector checksums tell the two apart with one `fdatasync`.

**Old batches are found by height.** An in-memory map of every batch hash grows without bound (1,600 batches/s if 320
validators seal five a second). Each block's manifest stores its batches' locations instead.

**Block segments cover fixed height ranges,** so that backfill appends through the same code as commit, and the file name
says whether a segment is complete. A start scans only the incomplete ones.

**Recovery verifies unfinalized payloads.** Reading only headers would be faster, but the replica would count a torn batch
as durable. The checksums of 30M transactions added about 0.15 s to a restart with a warm page cache (one run, below).

**Checkpoint heights are a function of the chain.** A rule based on local time or memory would give each node other
heights, and a joiner could then download from only one peer.

## Measurements

`cargo run --release -p qledger-storage --example measure_storage -- RECEIPTS BLOCKS BACKLOG`, on a 32-core AMD EPYC
virtual machine with a load average of 35 to 47 from other work, and a warm page cache.

| Measured | `15000 100 1000000`, three runs | `300000 32 30000000`, one run |
|---|---|---|
| Commit to published, median | 7.5 to 8.5 ms | 33 ms |
| Commit to published, maximum | 17 to 27 ms | 159 ms |
| Index thread, CPU per transfer | 168 to 211 ns | 188 ns |
| Unexpired id, miss | 13 to 14 ns | 62 ns |
| Unexpired id, hit | 98 to 116 ns | 270 ns |
| Expired id, miss | 1.9 to 2.4 µs | 3.3 µs |
| Expired id, hit | 0.7 to 0.9 µs | 3.1 µs |
| Statement, adjacent receipts | 1.2M entries in 0.27 to 0.31 s | 7.68M entries in 0.52 s |
| Batch writer, CPU per transaction | 105 to 117 ns | 358 ns |
| Restart | 0.11 to 0.17 s (36 blocks replayed) | 2.04 s (32 blocks replayed) |
| Restart with the backlog | 0.15 to 0.18 s | 2.19 s |
| Signing record write, mean | 0.3 to 2.1 ms | 2.0 ms |

These figures flatter a real node. The state has 16 accounts, so write sets, the state update and the checkpoint cost
almost nothing. Account postings arrive nearly sorted. The index figure includes only the first merge level, and not the
insertions into the admission table. Lookups ask for 1,000 ids at a time, and hits ask for adjacent receipts. A restart with
40M accounts, and anything with a cold page cache, was not measured here.

## Writeback of index merges

A merge first left runs of 16 heights to the kernel, and started the writeback of larger ones without waiting. The guess
was that small runs are deleted before they reach the disk. That holds only for runs of one height: a run of 16 lives for
128 s on average, and Linux writes dirty pages after 30 s by default. At 300,000/s it has 230 MB.

Measured with a script on the same machine (ext4, load average about 50): four processes each write 230 MB in steps of
2 MiB, while a fifth appends 4 KiB and calls `fdatasync`. Three alternating runs.

| After each step | Slowest sync of the fifth process | Time for all four |
|---|---|---|
| Nothing; one flush at the end, in place of the kernel's | 352 to 436 ms | 0.9 to 1.7 s |
| `sync_file_range(WRITE)` | 131 to 213 ms | 0.4 to 0.5 s |
| **`sync_file_range(WAIT_BEFORE, WRITE)`** | **12 to 15 ms** | 0.4 to 1.1 s |

The effect on a node's p99 was not measured. Deleting the four files delayed no sync by more than 15 ms.
