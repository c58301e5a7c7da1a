# Bug 1510: `restart propose` ignored the archive store of a listed node

Found by a model tester on 61fe9b97.

**How it showed.** After a total loss, the operator proposed before a restored node had replayed its store, and gave no `--source`. The command printed only `KEPT as the base`. The manifest then discarded
an archived payment, and no node reported that. It happened with an unreadable store, with a damaged pack, and with an intact store directly after the start, when no status had a `problem` yet.

**Cause.** The procedure told the operator to wait for the stores, but nothing checked that. A manifest overrides C33.

**Fix.** `/v1/restart` says whether the node's store may have later blocks. The command waits 5 s, and then treats that store like an unlisted running node: it names it, and needs `--omit`.
It also names a `--source` that has no block, such as an empty bucket. The procedure has lost its waiting step.

**Limit.** A restored node without a catalog cannot tell an empty mount point from a new store.

**Test.** `test_bug_1510_*` in `testing/system/recovery/test_proposal_reads_stores.py`.
