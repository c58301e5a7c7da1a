# 1970: a resend gets `unknown` while the index is rebuilt

Within 1.5 s of their start after a power loss, two nodes with the whole history answered 33 resends of old orders with `unknown`. The [final promise check](../reviews/final-promise-check.md) found it.
The answer is safe, because a client must ask again. But promise A3 allows `unknown` only from a node that lacks history, and by the code its JSON reason is `search_incomplete`, which names another cause.

**Cause.** Index runs below 256 heights are not synced, so a power loss drops them. The node is ready before it has rebuilt them. A search that spans more than 32 unindexed heights fails with `IndexLagging`.
`run_submission` cannot return that error, because it would say that nothing was admitted. So every order of the request that needs the history is `unknown`.

**Reproduction.**

1. Start `qledger devnet --block-interval-ms 150 --max-lifetime-ms 12000 --set storage.checkpoint_interval=1`, and settle one transfer.
2. Run `qledger bench --rate 30000 --seconds 24`. The chain must stay below height 256.
3. Kill one node, truncate its `index/*-16-*.run` files to 0 bytes, and start it again.
4. Resend the transfer to that node's `/v1/transactions/batch` in a loop.

In two of two trials, the answer was `unknown` for 1.4 and 1.5 s, and then `settled`. In two trials without the truncation it was `settled` at once (measured on an overloaded machine).
It did not occur with a lifetime of 4 s and a quarter of the transfers.

**Fix.** A submission with an order that needs the history checks the index before anything is admitted, and gets 503 while the last day is not indexed. The node is then [not ready](3456-ready-node-refuses-own-references.md) either.
Waiting for the index within the search's 2 s was rejected by reasoning: a rebuild can take longer.

**Tests.** `test_bug_1970_*` in `crates/node/api/tests/api/orders.rs`, and the history check `unknown`.

**Cost.** The other orders of that request get the 503 too, also if the old order's own heights are indexed.
