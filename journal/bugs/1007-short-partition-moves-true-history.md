# Bug 1007: a short partition makes a validator stop serving its true history

A model tester found it in the attempted fix of [bug 961](961-failback-after-rotations.md), 2fc3b82c, which was never released.

**How it showed.** A validator was down for 25 hours (libfaketime), while the only pruning validator, with 62% of the stake, rotated its key. The two that stored every block were paused for 30 s at its return.
It moved its history to `unconfirmed-HEIGHT/`, and then answered 410 for old blocks, receipts and balances, without a `problem` (2 of 2 runs).
The move also cleared the archive catalog, left a directory that failed `qledger audit` if it was pruned, and made the node scan its whole batch log.

**Cause.** The move required only that a supermajority lacked the header, although any one peer can link the history. It deleted `history-start`, so backfill fetched only the last day.

**Fix.** 2fc3b82c is reverted. The node exits after 20 s with its history intact, and serves it after a restart that reaches a peer with the headers.

| Option, compared by reasoning | Result |
|---|---|
| Move only if every validator has answered | Fails with one validator down, and an observer may hold the headers. The catalog, the batch log and bug 1008 would each need another fix |
| Keep `history-start`, and report a problem | Backfill cannot restore what only this node or its archive store holds |
| **Revert** | Chosen |

**Cost.** Bug 961 is open again.

**Test.** `testing/system/sync/test_history_retention_in_partition.py`. It omits the 25 hours, and checks the stored blocks before the partition ends, so that backfill cannot hide their removal. It failed without the revert.
