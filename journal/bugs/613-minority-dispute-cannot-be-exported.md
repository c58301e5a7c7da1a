# Bug 613: Under load, a dispute can be exported for only 20 to 40 s

Found by an independent model tester.

**How it showed.** A minute after a minority diverged at 15,000 transfers/s, `dispute` failed on every node: "no checkpoint below the disputed height remains".

**Cause.** The export needed one of the two kept checkpoints, and the blocks after it.

**Fix.** When a disputed height is finalized, the node saves its inputs in `saved-dispute/`: hard links to the checkpoint's files, the write sets and the transactions. `dispute` uses them once the ledger has none.

**Options.** Holding the checkpoint in memory survives no restart, and retention would have to keep its blocks. A full export would write gigabytes on every validator while a backlog drains, and one Byzantine prevote could cause it. Neither was built.

**Test.** `test_dispute_outlives_its_checkpoint_pruning_and_a_restart` fails on 04284e4.

**Cost.** For 7 days after a dispute, up to one more state on disk, and the write sets of one checkpoint interval. A dispute within 10 minutes of the last is saved only at a node that saw another implementation contradicted, or once that time has passed.
