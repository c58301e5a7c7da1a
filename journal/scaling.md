# From 16 to 320 validators

Every figure is measured on separate 4-core virtual machines (AMD EPYC with AVX-512 IFMA), 40M accounts, in four regions with
round trips of 20 to 80 ms. Each region has one load generator, and a range spans the four. Traffic passes through user-space
tunnels that take 0.4 of a core at 320 validators, and machines differ in speed by a factor of three. Options were run once, one
after another, for 15 to 30 s, because the machines were scarce; so differences under 0.1 s at 320 validators are noise.

## Sealing interval against message count

A fixed interval must be short for latency, and each seal costs a message to every validator. Only the last seal before a proposal
matters, so a lane now seals every 250 ms, and faster in the 240 ms before a block is due.

| 64 validators, 15,000/s | p99 | Replica events per second |
|---|---|---|
| 12 ms before the proposal (the default at this size) | 1.23 to 1.28 s | about 1,650 |
| 100 ms before the proposal | 1.26 to 1.30 s | about 510 |

At 16 validators the fixed 10 ms interval gave 1.25 to 1.27 s with reads, and the new schedule 1.19 to 1.22 s without them, so
that pair does not isolate its gain.

## Direct against forwarded lanes

With all load entering through four nodes, 3,750/s each:

| | Lane broadcast per entry node (computed) | p99 |
|---|---|---|
| 64 validators, direct | 42 MB/s | 1.18 to 1.21 s; the entry node's tunnel used a whole core |
| 320 validators, excess forwarded to other lanes | 60 MB/s, instead of 211 | 1.34 to 1.42 s |

Direct broadcast was not run at 320, where it needs 1.7 Gbit/s. A relay tree was not built: forwarding already evens out the
uplinks, for one extra hop and no new message type. Forwarding was at first off during a halt, which would have overloaded a busy
entry node's uplink exactly then.

## 100,000/s at 320 validators

It held at 16 validators (p99 1.53 to 1.62 s) and 64 (1.66 to 1.94 s), and is missed at 320.

| Change, cumulative | p99 |
|---|---|
| None | 3.9 to 5.2 s |
| Lane limit 22 MB/s and a 40 ms seal, overlapping a checkpoint | 3.9 to 5.1 s |
| Verification threads at niceness 5 | 2.6 to 2.9 s |
| Default lane limit and seal again; tip reports of 7 instead of 18 bytes a lane, from 180 instead of 300 ms before | 2.2 to 2.5 s |
| Lane limit 25 MB/s; the proposer waits for late reports. A round failed in this run | 3.7 to 4.1 s |

The first guess was the hot lanes' bandwidth, and lowering their limit did nothing. The mean load is only 1.9 of 4 cores. The limit
is the burst: on the slowest machines two executors, verification and the tunnel compete, execution takes 700 to 900 ms against a
median of 170, and a late proposer or a late third implementation fails the round. Niceness was rejected on four validators for
fear of starvation at 10; at 5 a thread keeps a quarter of a contended core.

The shorter report window exposed a bug. A proposer's wait for reports started with the round, so it had always elapsed, and late
reports gave an empty cut. One 30 s run at 15,000/s had p99 1.99 s with no late block, which fits one empty cut; it was not traced.

Not tried: sealing at staggered times, a compact cut (the proposal is 4.3 MB of upload), and one executor thread pool per machine.

## 320 processes on one machine

On 32 cores without AVX-512, 320 idle validators use 24 cores. At 100 transfers/s the machine saturates and blocks are 1.4 s apart
(worst 3.2 s). The profile is 40% replica threads, nearly all of it the single verification of 200,000 votes a second, 28% sockets and
20% batch signatures. Batch verification of votes would save about half of the first part (estimated); it was not built.

## A second set of 320 machines

One run on fresh machines with default settings (db7833b, measured). Every check passed, but it was slower than the first set:

| | First set | Second set |
|---|---|---|
| p99 at 15,000/s, three runs | 1.37 to 1.49, 1.43 to 1.53, 1.85 to 1.92 s (lane limit 25 MB/s) | 1.59 to 1.70, 1.56 to 1.70, 1.80 to 2.02 s (default 60 MB/s) |
| p99 at 75,000/s | 1.84 to 1.96 s | 2.7 to 4.2 s and 3.1 to 3.4 s, each with a failed round |
| Swap to finality; backlog settled; empty disk to first vote | 0.6; 3.5; 25.8 s | 0.7; 5.0; 27.7 s |

The machines, the lane limit and the code all differ, and there was no budget to alternate them, so a regression is not excluded. Under load, single
TCP connects between regions took 30 to 55 ms longer than the configured round trip. By calculation the new rate quotas do not bind at these rates. The README no
longer claims 75,000/s.

## A third set of 320 machines, with collectors and sealing by active lanes

4b1c6bf and 63c837c ran on the same machines, one after the other. [docs/performance.md](../docs/performance.md) has the figures.

| Option or question | Result | Verdict |
|---|---|---|
| Early proposals, with 100 ms blocks | p99 0.31 and 0.31 s with them; 0.30 to 0.32 s without | No gain, and they caused three simulated halts. Off by default since c616cb3 |
| Replica steps per second | 456 with 100 ms blocks and 150 with one-second blocks, from about 3,000 to 6,300 | The replica thread is no longer the limit |
| 45,000 linearizable reads/s | About 85% were never sent | The benchmark had readers for 20 ms per read |
| 2,813 readers per region instead of 225, on 60 validators | No linearizable read failed, against 63 to 72%. With `min_height`, the transfers' p99 was 2.9 to 5.1 s, in the first run after the start | Only linearizable reads get the larger pool. The tail is probably the burst of TLS handshakes; it was not traced |

On Local at 15,000/s with 45,000 reads/s, alternating runs gave 81 to 96 µs of CPU per transfer against 75 to 77 µs for 63c837c. In one of the three, on a
contended host, the readers fell behind by over 1% of the reads. The added CPU time was not profiled.
