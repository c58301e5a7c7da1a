# Bug 701: A node's memory grows after its windows are full, and stays high after a halt

The project's benchmarks showed the growth, and a model tester the halt, both with 40M accounts.

**How it shows.** Four validators, 1M accounts, 10,000 transfers/s, a lifetime of 20 s and caches of 16 MiB. The figures are the median
anonymous memory of the 62% node, in MiB (measured once each on 53675a7, on a loaded machine).

| Minutes | 4 | 8 | 12 | 16 | 20 | 24 | 28 | 32 | 36 | 40 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Steady load | 113 | 138 | 193 | 208 | 214 | 215 | 215 | 217 | 218 | 218 |

| A halt of 90 s | Before | During | From a minute after the backlog has settled |
|---|--:|--:|--:|
| Defaults | 110 | 148 | **634** |
| `MALLOC_MMAP_THRESHOLD_=131072` and `MALLOC_TRIM_THRESHOLD_=131072` | 67 | 90 | 102 |

**Cause.** After a halt, glibc keeps what the backlog's large blocks freed: fixed thresholds remove most of it. Only the API calls `malloc_trim`,
after its own bursts. In a heap profile of a615e57, about 99% of the growth in the first minutes was `UnexpiredIds`, which the lifetime bounds.

**Fix.** The node fixes the thresholds at 4 and 1 MiB, and trims every 30 s. The same halt then gave 75, 84 and 85 MiB (measured once). Thresholds of 128 KiB were not chosen, because every batch would need a mapping.

**Test.** `testing/system/storage/test_node_memory.py`, two extended tests. Both show the growth on 53675a7. On 1853e05 the steady load gave 75, 80, 81, 82, 85, 84, 86, 86, 86 and 86 MiB.

With the default lifetime, 15,000 transfers/s in bulks of 16, and `retain_heights` 256 (measured once each, on a loaded machine; MiB of the 62% node):

| Minute | 1 | 12 | 20 | 38 to 40 | 60 |
|---|--:|--:|--:|--:|--:|
| 4M accounts, a615e57 | 149 | 345 | 351 | 352 | 380 |
| 40M accounts, 1853e05 | 581 | 872 | 888 | 894 | Not recorded |

In the second run the executors had 3,079 to 3,390 MiB at minute 38. The largest had 3,110 MiB at minute 20, and its growth was not traced.
In a run of 65 minutes on 6347618 with 4M accounts, the largest executor had 1,173 MiB at minute 20, 1,344 at minute 40 and 1,357 at the end.
The nodes had 363 to 486 MiB from minute 10, and 424 to 462 at the end.

**Cost** (measured, three alternating runs each, by the method of docs/performance.md). CPU per transfer was 5.1% above 04284e4's median before this fix (64.3, 67.2, 64.1 µs against 60.7, 63.7, 61.2), and 4.7% after it.
