# Bug 942: a state sync moves a node to the other branch of a fork, without a report

**Fixed** under rule version 4 by the [accumulator](../accumulator.md). A peer must prove that the synced state descends from the stored block. The test is `testing/system/recovery/test_state_sync_across_fork.py`. The rest of this file describes the earlier state.

A model tester found it. The fork itself exceeds P1: 93% of the stake was restored and rejoined.

**How it showed.** The one validator of the longer branch had archived the fork's heights. The others installed its state, lost a confirmed order, and paid one of its orders again.

**Cause.** Peers compare only the blocks on their disks (F1, Y12), and a state sync took a stored header of current keys as conclusive.

**Fix.** Before it installs a state, the node looks in its archive store for another certified block at the height of its newest one. If there is one, it stops as at a conflict (Y11).

| Option, compared by reasoning | Result |
|---|---|
| Compare an adopted volume with the stored blocks | It reports only after the node has changed branch |
| Require a peer's confirmation of every stored header | Any node that was down for longer than its peers' retention would need an empty directory |
| Wait for the store during an outage | An outage would prevent every state sync, and could halt the chain |
| **Ask the store, for at most 10 s** | Chosen |

**Without a store.** Block times increase along a chain, so a higher state that is not newer than the stored block also proves a fork (added with bug 963). That fixes the reported case without a store.

**Open.** If the other branch is longer and newer, its blocks are in no store that the node reaches, and its peers have pruned them, a fork and a long downtime look the same. That case is an expected failure.
This holds only for the data that nodes keep now, so it is no proof that a fix is impossible. A header that commits to all earlier block hashes, or a list of them that is never pruned,
would separate the two. Both change a format, and neither was built.

**Cost.** A state sync lists one segment, and reads each writer's pack of that height (counted). It waits up to 10 s in an outage.

**Test.** `testing/regressions/test_bug_942_*.py`.
