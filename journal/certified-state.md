# The certified state

## Problem

The node must hold the state itself, because no executor's memory may be a source. With 40M accounts it has to:

- apply each block and check its root, in under 0.8 µs of CPU per transfer at 300,000/s;
- answer 45,000 reads/s with proofs, each at one whole height, during an apply;
- write a 1.9 GB checkpoint without delaying blocks or the logs' syncs;
- stay under 1.5 GiB beside mapped files, and cost almost nothing with a small state.

## Choice

The state is an immutable mapped checkpoint, an overlay of changed accounts, and the inner tree in memory. It is divided
into shards of 32,768 accounts. A shard is the unit of locking, of a sync chunk and of a checkpoint write.

**Apply has three steps.** It computes the changed nodes into deltas without touching the shards. If the root is the
certified one, it publishes the deltas and the new height with one assignment. Then it merges them, a shard at a time,
while readers look at the deltas first. A wrong root leaves no trace, and a reader waits for one shard's merge at most.

**A checkpoint freezes the overlay by moving one pointer per shard.** A thread of niceness 10 writes the base plus the
frozen overlay, syncs every 4 MiB at up to 200 MB/s, and verifies the file through the mapping that will serve it.

**A bucket keeps only the roots of its complete subtrees** and its last incomplete leaf, so an append does not rehash it.

**Each read verifies its leaf.** A mapped file that is damaged after opening then gives an error, not a wrong balance
([disk-faults.md](disk-faults.md)).

## Options rejected on paper

None of these was built. The figures are extrapolated.

| Option | Why not |
|---|---|
| One lock around an in-place update | Readers would wait for a whole apply: over 100 ms of CPU for a block of 300,000 |
| A persistent copy-on-write tree | An allocation and reference counts for every changed node |
| An overlay of whole leaves | 384 bytes per changed account instead of 48: 740 MB after 64 uniform blocks of 15,000 |
| A private writable mapping | Copies 4 KiB per changed account, so the whole file within a minute |

## Measurements

Measured with `cargo run --release -p qledger-state --example measure_state` on a 32-core AMD EPYC virtual machine that other
jobs shared; equal runs differed by up to 40%. The caches are evicted before each apply, and one thread reads with proofs
throughout. Zipf has exponent 1.1.

Median time of an apply with 40M accounts. A range covers the medians of three runs.

| Transfers per block | Threads | Apply | Per transfer |
|---|---|---|---|
| 300,000, Zipf | 1 | 143 to 189 ms | 0.48 to 0.63 µs |
| 300,000, uniform (one run) | 1 | 538 ms | 1.8 µs |
| 15,000, Zipf | 1 | 18 to 22 ms | 1.2 to 1.5 µs |

The budget holds for large skewed blocks, and is missed for uniform or small ones, in which few paths share nodes. In one
instrumented run at 15,000 (11,800 changed accounts), leaves took 3.6 ms, inner nodes 7.0 ms, the merge 2.9 ms and the
window 0.4 ms.

Growth, one run each, with 4 threads after 64 Zipf blocks of 15,000:

| Accounts | Open | Apply | Read with proof, p99 | Key lookup | Anonymous memory |
|---|---|---|---|---|---|
| 4M | 0.03 s | 5.6 ms | 2.6 µs | 61 ns | 95 MiB |
| 40M | 0.31 s | 10.0 ms | 3.9 µs | 125 ns | 454 MiB |
| 400M | 5.3 s | 18.2 ms | 10.2 µs | 162 ns | 3,963 MiB |

Opening was measured with the file in the page cache. The first apply after an open or a freeze allocates the overlay's
index, 2 bytes per account. That probably explains the slowest apply, which took 31 ms with 40M accounts and 400 ms with 400M.

A checkpoint of 40M accounts, beside uniform blocks of 15,000 on 4 threads (one run), took 11 s after a freeze of 0.5 ms:

| | Before | During |
|---|---|---|
| Apply, p50 and p99 | 26.4 and 40.3 ms | 25.7 and 43.2 ms |
| Read with proof, p99 and maximum | 7.5 µs and 2.5 ms | 8.5 µs and 2.7 ms |
| Another file's sync, p99 | 1.9 ms | 2.7 ms |
| Anonymous memory at the end | 544 MiB | 776 MiB |

## What was tried

- **Nodes in 4 KiB subtree blocks instead of one array per level.** The guess was that TLB misses dominate the inner
  nodes. Three alternating runs showed no gain beyond noise: 17.9, 18.2 and 24.6 ms before, and 17.8, 22.1 and 20.1 ms
  after. It stayed because a shard is one allocation instead of twelve.
- **Exporting the overlay for an executor under the writer's lock** held that lock for 120 to 310 ms after 64 blocks of
  15,000, and for 2.1 s with a 631 MB overlay. The export now shares the overlay copy-on-write and holds no lock while it
  copies.
