# The burst pool

A block could hold one height's share of `window_limit`: 6,553 transfers with 100 ms blocks, and 4,587 with 70 ms. At 80 ms per block the latter
settles 57,000/s, so the backlog of a 60 s halt at 15,000/s would take 21 s to drain (computed).

| Option | Result |
|---|---|
| Read the window's size from the certified state | Exact, and needs no format change. But validity would wait for the parent's commit, which an early proposal precedes |
| A fixed reserve per height, and a pool that is released one lifetime later | Sustains the whole limit. With short blocks the reserve is under one full batch, which could then wait for 17 minutes |
| **A token bucket of half the limit, refilled by the other half** | Chosen: one number in the registry, and credit accumulates until a full batch fits |

The cost is that the rate which can be sustained for ever halves, to 32,768/s by default. The first 33 million transfers above it come from the pool.

The header commits to the pool, and a node that fetches a block has no batches, so the body states its count. It must be exact: with an upper bound,
a Byzantine proposer could empty the pool in 137 turns without sending a transfer. A proposer cuts nothing while the credit is under one full batch,
or smaller batches could starve a full one.

Without a cap that low, a busy network with one-second blocks would wait for 245,760 transfers. A block is therefore due once it exceeds 32,768,
about 50 ms of execution. That gain was not measured alone.
