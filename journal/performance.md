# Throughput of four validators on 16 cores

## Problem

The goal is 300,000 transfers/s with p99 under 2 s, and 12 µs of CPU per transfer and validator. Four cores allow 13.3 µs
at that rate. `baseline` (5617c92) settled about 100,000/s when offered 300,000/s, and spent 29.5 of its 38.6 µs on signatures.

The roofline assumed 3.1 µs a signature. The first guess was missing inlining, because the profile was led by `array::try_map`.
The real cause was the processor. Two 32-core AMD EPYC virtual machines were available:

- **Family 25, without AVX-512**, and otherwise idle. Every latency and rate here is measured on it.
- **Family 26, with AVX-512 IFMA**, saturated by other jobs (load average over 50). It gave one 7-second CPU profile at
  300,000/s offered. Its latency, 15 s at p99, says nothing about the product.

## Baseline

One 60-second run each at 15,000/s, with nothing unresolved and equal roots on all nodes.

| Validators | Accounts | Reads/s | p50 | p99 | CPU per transfer |
|---|---|---|---|---|---|
| 4 | 40M | 45,000 | 595 ms | 1,086 ms | 113.9 µs |
| 16 | 1M | 0 | 694 ms | 1,196 ms | 64.7 µs |

## Roofline

µs of CPU per transfer and validator, user plus system, with Zipf traffic. A floor is a single-thread microbenchmark or an estimate.

| Stage | Floor, family 25 | Measured at 155,000/s | Floor, family 26 | Profile, family 26 |
|---|---|---|---|---|
| Signatures | 13.3 | 17.0 | 2.7 to 3.1 | 3.2 |
| Executors, 1.5 processes a validator | | 2.1 | 0.5 to 2.0 | 2.4 |
| Executor pipes and output digests | | 0.3 | 0.2 (estimate) | 0.4 |
| Certified state | | 1.2 | 0.3 to 0.6 | 0.7 |
| API, TLS, batch hashes, replica | | 1.4 | 0.6 (estimate) | 0.9 |
| Logs, indexes, checkpoint | | 0.9 | 0.5 (estimate) | 1.2 |
| Total | | 22.8 | 4.8 to 7.0 | 8.8 (11.1 on the busiest validator) |

Without IFMA, signatures alone fill the 13.3 µs, so **no change outside the signature library reaches either goal on family 25**.
At 150,000/s, 29% of all samples are the square roots of point decompression, and about 21% the multiscalar multiplication.
With IFMA the profile extrapolates to at most 450,000/s on 16 cores. That was too optimistic: see the last section.

At 155,000/s a transfer waits up to 1,000 ms for a proposal, 175 ms for execution, 18 ms for votes and their syncs, and 146 ms
for the commit. The load generator used 2.4 cores while it offered 450,000/s, and was at most 40 ms late.

## Kept: the signature library follows the processor

µs per signature on family 25, one thread, one run of `cargo run --release -p qledger-types --example verification_cost`.
Both libraries decompress a repeated key once per group, so skewed traffic is cheaper.

| Group size | 16 | 64 | 256 | 1,024 | 4,096 | 16,384 |
|---|---|---|---|---|---|---|
| commonware, Zipf | 40.4 | 32.8 | 23.3 | 19.8 | 17.1 | 15.5 |
| zebra, Zipf | 23.8 | 21.9 | 17.5 | 14.8 | 13.3 | 12.8 |
| commonware, distinct keys | 45.2 | 36.3 | 28.6 | 26.6 | 23.7 | 23.7 |
| zebra, distinct keys | 25.2 | 23.7 | 22.0 | 19.1 | 18.2 | 19.1 |

`signature_library = "auto"` selects zebra unless IFMA is present. With one binary at 120,000/s, verification fell from
24.7 to 19.0 µs. This is the only change of this entry; the rest of the difference from `baseline` comes from other work.

## Tried and not kept

One run each. Two equal runs at 120,000/s gave 25.1 and 25.9 µs, and 1,341 and 1,365 ms, so smaller differences are noise.

| Option | Without | With | Why not |
|---|---|---|---|
| jemalloc, 120,000/s | 25.9 µs | 26.3 µs | No gain. All system time together is only 1.7 µs |
| glibc with high mmap and trim thresholds, 120,000/s | 25.9 µs | 25.3 µs | Noise |
| Thin LTO and `target-cpu=native`, 180,000/s | 21.9 µs | 21.9 µs | No gain |
| No overflow checks in dependencies, zebra, groups of 4,096 | 13.3 µs | 13.1 µs | Noise |
| That with fat LTO and one codegen unit | 13.3 µs | 12.4 µs | About 4% of a validator, for a serial link of every binary |
| Groups of 16,384 instead of 4,096 | 13.3 µs | 12.8 µs | A group would take over 200 ms |
| Verification threads at niceness 10 (by `renice`), 180,000/s | p99 1,722 ms | 1,581 ms | See below |

**Niceness** shortened execution from 251 to 199 ms and the commit from 182 to 133 ms, because verification has slack just after
a proposal. It saves no CPU, so it barely moves the highest rate, and a flood of reads or another process could starve the lanes.

**A timer before verification** was not built. Groups grow by themselves under load: verification costs 23 µs at 15,000/s and 16.4 µs
at 180,000/s. A timer would save CPU only while there is CPU to spare.

**Reads** cost about 45 µs each at 45,000/s, half of it in the kernel, against 3 µs for the lookup. The profile is flat, and
led by thread wake-ups. That is half a core per validator, and was left as it is.

## Trade-offs

One 10-second run each.

| `replica.seal_interval_ms`, 15,000/s | 2 | 10 (default) | 50 |
|---|---|---|---|
| p99 | 1,057 ms | 1,065 ms | 1,090 ms |
| CPU per transfer | 40.8 µs | 39.8 µs | 36.8 µs |

The default stays: 2 ms saves 8 ms of latency, for up to five times the messages before a proposal.

| Cross-checks, 180,000/s | Warm (default) | On demand |
|---|---|---|
| CPU per transfer: mean, busiest validator | 21.9, 24.3 µs | 21.5, 21.8 µs |
| CPU per transfer in executors | 2.1 µs | 1.4 µs |
| p99 | 1,722 ms | 1,662 ms |
| Executor processes of up to 2.4 GiB, in all | 6 | 4 |

Warm stays: it costs 3% of the CPU, and without it finality waits for an import when an implementation is lost.

## Traps and open problems

- **Short runs flatter.** 180,000/s passed for 10 s, but 175,000/s failed over 80 s, which include a checkpoint and a growing replay window.
- **A fresh virtual machine's memory is slow at first touch.** The first run on one had 3.4 µs of system time and the next 1.7 µs.
  The later measurements touch most of the memory first. The first `baseline` runs, at 300,000/s and of 60 s, did not.
- **The last 20 s of a run, in which a checkpoint is written, are slower.** At 155,000/s their p99 was 1,467, 1,702 and 2,072 ms,
  against 1,399 to 1,458 ms before. In the two slow runs the mean signing-record sync rose from 0.8 to 6.2 and 1.7 ms, which suggests
  a disk stall: four validators share one disk and write checkpoints at the same height. The cause was not isolated.
- **The commit starts only after finality.** Computing the certified state's deltas during the votes would hide little, since
  they take 18 ms here; overlapping it with execution would need the write set earlier. Not built.

## With IFMA, measured later

Once the family 26 machine had 24 free cores, 300,000/s held with p99 of 1.69 to 1.85 s, and 340,000/s did not. In µs per transfer
and validator: signatures 5.1, executors 2.9, API and mesh 1.7, certified state 1.2, logs and indexes 0.6, pipes 0.4, replica 0.2.
The cores are 90% busy, so signatures cost 5.1 µs instead of the single-thread 3.1. These runs have verification at niceness 5, which
`scaling.md` adopted. All three 75 s runs missed 2 s, and the one at 260,000/s was the worst, so the rate is not their only cause.

## The disk is not the cause

To test the suspicion, each of four validators got its own virtual machine and disk, pinned to four cores with IFMA (6e1817d, one 125 s
run at 300,000/s, measured). These machines were slower, and the run failed: 257,000/s settled, with p99 of 35 s. During the checkpoint,
I/O wait stayed under 1% and the signing record's sync at 1 to 4 ms, with one sample of 18 ms. But idle time on a single-executor
validator fell from 10 to 35% to under 5%, for the 40 s that the job took. So on these machines the checkpoint competes for CPU: it copies
2 GB into the page cache and hashes it again, and a thread of low priority still gets its share. In a profile at 250,000/s, 6% of all
samples were the kernel's first touch of new pages, mostly for the logs. Incremental checkpoints would remove the first cost; they were not built.

On the 32-core machine after the second review (87b8962 and f860755, measured), 90 s at 300,000/s gave p99 1.77 s with nothing else running, and 3.73, 6.57 and
3.84 s with a compiler on two other cores. All of the excess was in the window with the checkpoint. A checkpoint rate of 50 MB/s made it worse (2.45 s, idle machine).

## After the lane reserve and the recovery wait

Measured in alternating runs on an idle 32-core machine without AVX-512. No difference is larger than the range between runs.

| Network | Revisions | p99 | CPU |
|---|---|---|---|
| 32 validators, 16,000/s, `lane_bytes_per_second` 12 MB, four 30 s runs each | 0.1.0; f908bfe | 1.23 to 1.35 s; 1.28 to 1.35 s | 618 to 634 s; 620 to 639 s |
| 320 validators, 10/s, three 40 s runs each | db7833b; 229d59c | 1.72 to 1.74 s; 1.70 to 1.77 s | 24.3 to 25.0 cores; 24.5 to 25.0 |

Neither reproduces 75,000/s on 320 machines, so a regression there is still not excluded.

A join with lying peers took 9.0, 10.9 and 10.9 s on 273a513, against 7.0 s in one run on 5449de2. The revisions were not alternated. The state download took
2.0 to 4.2 s of that, and the wait for every recovery answer (C18) can explain at most 1.5 s. The cause was not isolated.
