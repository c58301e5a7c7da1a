# The entry node's lookup of payment ids

Rule version 4 replaced this design: see [order-lookup.md](order-lookup.md).

**Problem.** Consensus forgets a payment id after one lifetime. A plain HTTP client that signed its order again was paid twice, at a node that held the
first receipt. `order_signed_again_after_the_window_gets_its_first_result` fails on d329190. The options below were reasoned, not built, unless a figure is given.

| Question | Rejected | Chosen |
|---|---|---|
| How to search cheaply | The index alone reads a page of every run for each id. A filter inside the run's file would force a rebuild, during which nothing could be admitted | A blocked Bloom filter beside each run: 2.9 bytes per key, and under 600 false matches per million (unit test). A run without one is searched directly |
| A damaged filter | A checksum per file needs a full read, and misses later damage, which would pay twice | A checksum in each 64-byte block. A damaged block matches every key |
| Which results the node answers itself | All of them: a `duplicate` inside the window would refuse the rest of its bulk. Only those below the window's edge: governance can move that edge after admission | Those at or below the body's `unused_through`, which contradict it, and any settled body of version 1 |
| Another order with that reference | Returning `settled` would misstate a payment | 409 `reference_used`. The binary answer has its own outcome, so that no client reads it as its own receipt |
| A lagging index | Counting unindexed blocks as missing history, which was built first: a request with the waiver skipped their lookup. Waiting for the whole index: after an upgrade, every node refuses for a time that grows with its history | Cached blocks are searched in memory, and up to 32 others are read. Beyond that the node refuses, until the last day is indexed |

**Cost.** The lookup was not timed by itself. The `duplicate-payment` scenario had to change its trigger, because the entry node could answer it before any executor saw it.
