# Bug 3472: probes for the next block compete with block sync

The logs of the run on 320 machines suggested it. After a restart of all nodes, one slow node took 24 s for its next block, while its state sync logged a timeout for peer after peer.

**Cause** (by reading). To choose between blocks and a download, a state sync fetches the next block. It asked one more peer every 500 ms, so up to 20 copies of a full block queued with the requests of block sync.
It went on after block sync had stored that block.

**Fix.** Before a download, a delay alone adds a probe only up to three. A block that block sync has stored answers the question. The gain on a slow node is not measured.

**Cost.** Three stalling peers delay that choice by one timeout of 10 s, while block sync continues.

**Test.** `test_bug_3472_*` in `crates/node/sync/tests/sync/state_sync.rs`.
