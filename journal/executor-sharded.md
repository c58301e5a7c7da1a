# The sharded executor

**Problem.** Execute a block over 40M accounts on 4 threads, using account-range shards with one Merkle subtree each
and `sha2` 0.11. SHA-256 takes about half of the CPU time, and the rules are sequential.

All figures are measured through the pipe, with outputs, on a shared 32-core AMD EPYC virtual machine at load
average 4 to 8. Each is a median over blocks; a range spans repeated runs. Noise between runs is about 15%.

## Options tried

Each row adds to the one above. Senders and recipients follow Zipf(1.1).

| Option | 15,000 transfers | 300,000 transfers | CPU per transfer at 300,000 | Outcome |
|---|---|---|---|---|
| `Sha256` streaming API; parallel hashing, then sequential rules | 12.1–14.3 ms | 167–230 ms | 1.14–1.42 µs | Baseline |
| Pre-padded batches of 16 through `compress256` | 9.7 ms | 139 ms | 0.82 µs | Kept |
| Pipeline of hashing, admission and settlement | 8.0–10.0 ms | 117–138 ms | 0.95–1.05 µs | Kept, although it costs CPU time |
| Reading the pipe as a fourth stage | 9.4–11.9 ms | 104–132 ms | 0.93–1.14 µs | Kept: 9–20 ms faster at 300,000 in five paired runs, but 0.7 ms slower on average at 15,000 |
| Prefetching 64 bodies at once instead of 16 ahead | 9.0–11.1 ms | 117–125 ms | 1.01–1.08 µs | Kept: within noise here, but 140 ms instead of 164–187 ms while a bucket grows to 30M hashes |

Batching in isolation, per hash: 106 to 58 ns for 65 bytes, 147 to 90 ns for 145, 293 to 237 ns for 385 and 550 to
495 ns for 833.

## Final figures

| Case | Result |
|---|---|
| Uniform, 15,000 and 300,000 transfers | 15.9 ms and 226 ms; the targets of 12 ms and 130 ms are missed |
| Zipf, 15,000 transfers | 1.6–2.0 µs of CPU per transfer; the target of 1.2 µs is missed |
| Empty block; 100 transfers | 0.08 ms; 0.6 ms |
| Commit; discard of 15,000 and 300,000 | 0.1–0.3 ms; 0.8 ms and 18 ms |
| Import | 0.5–1.0 s. Two runs of the baseline took 2.2 s and one took 0.7 s; the cause was not isolated |
| Apply of 3M accounts and 2M ids | 590 ms |
| Peak resident memory over all of the above | 2.71 GiB |
| 100 blocks of 300,000 into one bucket | Median 140 ms, maximum 173 ms; peak 3.35 GiB, about 39 bytes per hash |

## Choices made without a measured alternative

- **Shards of 2^18 accounts.** Accounts and digests fill exactly seven huge pages, and 40M accounts give 153 tasks.
- **An undo log of digests.** Discard copies digests back and rehashes no shard.
- **Linear hashing over small segments.** A single table would rehash 30M entries inside one block.
- **No multi-lane SHA-256.** `sha2` has none, and the project writes no cryptography. Uniform blocks dirty the most
  tree nodes, so they would gain the most from it.
