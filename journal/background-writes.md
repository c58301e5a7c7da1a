# Background writes and the signing record's sync (bug 1209)

**Problem.** At 120,000/s with `retain_heights`, p99 was 1.0-1.7 s in c2c08686 against 0.63-0.77 s in 04284e4, and a sync of the signing record took up to 28 ms instead of 1.2.

**Cause.** A pruning node keeps a copy of each checkpoint file. About 10 s after its first start it verified its state of 1.9 GB twice and copied it, without a delay. `throttle_writeback` bounded the
kernel's queue, but probably not the disk's write cache, which the next sync of any file must flush. The first checkpoint waited for that copy too.

**Fix.** `Pacer` sleeps seven times as long as each step of the verification, the parity and the copy took, so it adapts to the disk. The copy syncs each MiB itself. A checkpoint's own files get
delays of at most a quarter of the time between checkpoints, and no checkpoint waits for a large inherited file.

Measured on an idle AMD EPYC without IFMA: four validators on 16 cores and one disk, 40M accounts, 120,000/s for 35 s, 500 ms blocks, three alternations. The changes were not timed apart.

| | 61fe9b97 | With the fix |
|---|---|---|
| p99, ms | 2,677; 1,879; 1,447 | 1,167; 745; 692 |
| Mean sync of the signing record, ms | 52.2; 21.5; 1.7 | 1.5; 2.1; 1.2 |
| Resent transfers | 638,800; 87,251; 20,085 | 8,710; 0; 0 |
| CPU per transfer, µs | 31.9; 28.3; 29.3 | 29.5; 29.4; 28.8 |

The first pair ran on a fresh machine, whose cores waited 11 to 12 s for their host.

| Other option | Result |
|---|---|
| Write the copy before the node starts | Not built. It would add the whole copy to the time from an empty disk to the first vote |
| A fixed rate | Not built. No one rate suits both a local SSD and a network volume |
| Leave every inherited file to the scrub | Built first, and measured above. Five storage tests rely on a checkpoint that protects a small genesis file, so files of up to 64 MiB stay with it |

**What remains.** The signing record shares the disk's flush with every other file. In the later runs of [rate.md](rate.md#witnesses-and-page-faults), at 190,000 and 450,000/s without pruning, its mean sync
was 6 to 17 ms in 5 of 12, and p99 at 190,000/s exceeded 1 s in 4 of 6. The cause is not established. Each such run began seconds after the previous one had deleted about 10 GB on the same disk.
