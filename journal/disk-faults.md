# Failed syncs and damaged files

## Problem

Outside tests of 63c837c found four faults.

- After a failed `fdatasync`, a restart counted batches as durable that were only in the page cache.
- One changed byte in the mapped checkpoint gave a false `wrong_key`. Account reads rehashed their leaf, but key lookups did not.
- A truncated checkpoint gave `SIGBUS`, and a damaged genesis checkpoint failed every restart.
- A damaged `programs.json` was ignored, which restarted the replaced executor.

## A failed sync

Linux marks the pages of a failed sync as clean. Measured on Linux 7.3, with ext4 on a loop device whose backing store was full
during one sync, one run each:

| The next process | Reads the data | The data survives a remount |
|---|---|---|
| Syncs (63c837c) | yes | **no** |
| Writes the bytes again, and syncs | yes | yes |
| Reads, evicts, writes again and syncs (chosen) | yes | yes |

The guess was that writing alone would fail, because ext4 would not convert the unwritten extent a second time. That was wrong
for this kernel. The eviction stayed, because it costs one call per 2 MiB and other kernels were not tested.

| Rejected on paper | Why |
|---|---|
| Evict, then scan | Eviction is advisory, and it discards data that can be saved |
| Record the failure in a file | The disk has just refused a write |
| `O_DIRECT` logs | Aligned appends need a new format, and not every file system supports it |

Each log syncs one append or segment before it starts the next, so only its end is written again: the last batch segment (64 MiB),
the last two records of each incomplete block segment, and the membership log. A resumed download had the same fault.

Measured with four nodes on one such volume, filled under 3,000 transfers per second, then restarted and only later remounted
(one run each): with 63c837c the audit of all four directories failed at height 13, on a lost batch. Now all four pass.

The simulated disk of the tests had marked a failed sync by the file's modification time, so any later append hid the loss. It now
tracks pages.

## A damaged checkpoint

| Option | Cost with 40M accounts | |
|---|---|---|
| Copy the state into anonymous memory | 1.9 GB that cannot be evicted, and more for the older checkpoint (computed) | Not built |
| `pread` for each access | A system call per lookup and per changed leaf | Not built |
| Rehash the leaf on each lookup | Covers neither buckets nor the older checkpoint, which have no tree | Not built |
| Copy from the mapping, and check a CRC-32 per leaf | 20 MB per checkpoint (computed) | Chosen |

The checksums are computed from the same copy that is hashed against the certified root, and stay in memory, so no format changed.
A `SIGBUS` during a copy maps a page of zeros, which the checksum rejects. A commit checks no checksum unless its root is wrong,
because the root covers every byte that it reads.

Measured with `measure_state`, 40M accounts and 15,000 transfers per block, in three alternating runs on a shared 32-core machine
with a load average of 15 to 30:

| | Before | After |
|---|---|---|
| Lookup, Zipf | 131, 176, 201 ns | 278, 244, 212 ns |
| Lookup, uniform | 224, 200, 213 ns | 320, 306, 288 ns |
| Apply, Zipf, 4 threads | 23.9, 15.7, 12.9 ms | 17.8, 15.2, 16.3 ms |
| Apply, uniform, 4 threads | 25.9, 43.1, 34.3 ms | 30.8, 57.1, 41.4 ms |
| Apply, uniform, 1 thread | 42.0, 39.2, 37.4 ms | 53.3, 40.8, 36.3 ms |
| Open, 1 thread | 1.44, 1.46, 1.43 s | 1.84, 1.64, 1.58 s |

A lookup costs about 0.1 µs more, which is 4% of a core at 400,000 per second (extrapolated). Uniform applies were slower in five of
six pairs, by less than equal runs differ; an idle machine would have to settle that.

**Repair reopens the ledger inside the process.** That is the path of a restart: the previous checkpoint and a replay, or else a state
sync. Fetching only the damaged chunk would avoid the pause, but needs a peer that holds a checkpoint of the same height, so it would
need this path as well.

## The scrub

The scrub has no repair logic for history. It calls the ordinary reads, which already drop a damaged record and list it for backfill.
Two faults showed up in those paths: a damaged oldest block looked like history that the node never had, and `EIO` failed the read
forever instead of scheduling a repair.

`EIO` while scanning headers stays an error. Treating it as damage would truncate a log during a short outage of the volume, on every
node that shares it.

## Other silent fallbacks

| File | Before | Now |
|---|---|---|
| `programs.json` | Ignored if malformed. A changed letter in a name stayed valid JSON | A checksum and a second copy. Without an intact one the node does not start |
| `operations` | Dropped with a warning | Counted as damage, so the alert fires |
| `format` | Repaired without a message | Counted as damage |
| A complete block segment that was truncated or deleted | Fetched again without a message | Counted as damage |
| The genesis checkpoint | Failed `node check`, which the systemd unit runs before each start | A warning, once the node has run |
