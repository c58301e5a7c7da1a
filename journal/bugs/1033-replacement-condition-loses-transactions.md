# Bug 1033: The documented condition for replacing the next disk loses transactions

A model tester found it.

**How it showed.** Two validators held the whole history, and two pruned. Each archive node's disk was replaced once the other had `qledger_payment_ids_missing` at 0,
as `docs/operating/storage.md` said. Both then lacked the batches of 340 blocks (228 in a second run), and `audit` failed. Balances and receipts survived.

**Cause.** The procedure was wrong. That metric covers only the last day's blocks. Other tasks fetch their batches, and older blocks.

**Fix.** Only the procedure changes. A node with the whole history needs `archive = true`, and `qledger_missing_blocks` and `qledger_incomplete_blocks` at 0 in the same scrape.

**Options** (by reading). `qledger_unfetched_blocks` is set once per backfill pass, so it can be a stale 0 after a state sync.
A wider meaning of `qledger_payment_ids_missing` would fire its alert on nodes that accept payments.

**Cost.** A replacement waits for the whole backfill: 0.7 s and 1.6 s more for about 640 blocks (measured by the tester, one run).

**Test.** `testing/system/archive/test_documented_disk_replacement.py` takes the metric names from the manual, and fails with its former text. It has no node with an archive store.
