# Bug 701: A node's memory grows after its windows are full, and stays high after a halt

**The steady growth is open.** The project's benchmarks showed the growth, and a model tester the halt, both with 40M accounts.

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
after its own bursts. The steady growth was not traced. At this size it falls to 0.2 MiB a minute after 20 minutes, so it is mostly a transient.
It was not measured again with 40M accounts.

**Fix.** The node fixes the thresholds at 4 and 1 MiB, and trims every 30 s. The same halt then gave 75, 84 and 85 MiB (measured once). Thresholds of 128 KiB were not chosen, because every batch would need a mapping.

**Test.** `testing/regressions/test_bug_701_memory_grows.py`, two extended tests. That of the halt fails on 53675a7. The other is an expected failure, and was not run after the fix.

**Cost** (measured, three alternating runs each, by the method of docs/performance.md). CPU per transfer was 5.1% above 04284e4's median before this fix (64.3, 67.2, 64.1 µs against 60.7, 63.7, 61.2), and 4.7% after it.
