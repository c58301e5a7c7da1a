# Bug 3330: a retry with another `--created-at` pays again after one lifetime

A model found it by reading the previous release, and a model tester reproduced it under rule version 4.

**How it showed** (measured). A transfer settled, and was repeated with the same reference and a new `--created-at`. Within one lifetime, by default 5 minutes, the command exited with 5. After it, the command paid again and exited with 0.
The previous release refused such a retry for about a day.

**Cause.** An order is identified by its sender, reference and creation time. The state forgets a reference after one lifetime, because all references would take 21 GB a day, and nothing searched older history for it.

**Fix** (O17). The entry node searches its disk for a settlement of the reference, and refuses the order with that receipt and its proof. Both libraries then send the order to no further node, sign the other rows of its bulk again,
and cancel it, which gives `Mismatch` and exit status 5. `cancel` with another time had the same mistake: it exited with 0 for a paid reference. A cancel's answer now includes that settlement too.

| Option (by reasoning) | Result |
|---|---|
| Refuse a time that contradicts a UUIDv7 | It covers no other reference, and one random reference in 64 has those bits. Programs may give both |
| The client looks the reference up before it signs | It can ask every node. But each call and each chunk gains a round trip and the wait for a stopped node, and plain HTTP clients and offline signers stay unprotected |
| **The entry node looks it up** | Chosen. No round trip, one implementation for every interface, and no read barrier, so it works in a halt |
| Refuse every repeat, also a recent one | Stored bytes would lose their proved `duplicate` receipt. So a settlement in the first half of its lifetime is left to consensus |
| Report `Mismatch` on the refusal alone | A lying node can forward the order and refuse it, and `Mismatch` says that it never settles. Hence the cancel, and `Unknown` for stored bytes without a key |

**What remains.** No state commits to old references, so no proof shows that a reference is unused, and only another consensus rule could change that. The [fault model](../../docs/concepts/fault-model.md#what-a-client-cannot-verify) lists the cases:
a receiving node that lies or lacks the first block, a retry that waits half a lifetime in the backlog, [one beside a pending order](3526-retry-beside-a-pending-order-pays-again.md), and a UUIDv7 whose first order had an earlier time than its own.

**Second fix: a node that is still fetching.** After a state sync, a node searched only the blocks that it had, and admitted the retry. A cancel there said that nothing was paid. That took only a replaced disk and default settings.
The search now fails while backfill is fetching retained blocks of the last day. Such a node was already unready. So with default settings an honest node covers a day, as the previous release did, unless no peer has those blocks.

| Option (by reasoning) | Result |
|---|---|
| **Refuse while a peer may still fill the gap** | Chosen. It covers every interface, ends by itself, and needs no protocol change |
| Refuse at every node with less than a day | A node with a short `retain_heights` would never admit the caller's own references |
| The client asks every listed node first | Each call gains a round trip, and a search of the whole archive store for each new reference. It does not help the failing test, whose client lists one node |
| The client prefers nodes with history | It needs each node's status before the first submission, and fails behind a load balancer |
| The node asks its peers | It would cover a pruned node beside an archive node. It needs a new mesh request with a proof, and a round trip for each such submission. Not built |

If every node has pruned the block, no fix exists: a first payment and a retry are then equal bytes on equal disks, and the first payment must be admitted.

**Tests.** Those of bug 3330 in `testing/system/payments/test_repeat_with_changed_options.py`, and `test_bug_3330_*` in `crates/cli/tests/operations/exactly_once.rs`.
The second fix has `test_bug_3330_*` in `crates/node/api/tests/api/orders.rs`. The first file has an expected failure for a node that has pruned the first block.

**Cost.** An order with a generated reference costs one comparison. Any other probes one filter for each index run on the node's disk, so that cost grows with the local history. While the index lags or backfill fetches the last day, the node answers such a request with 503. The latter can take hours after a state sync of a busy chain (extrapolated), and includes posts and voids.
A repeat takes a second signature and one block for its cancel.

**Measured** twice each, alternately, with four validators on two cores of a machine with a load average above 200, and an almost empty history. The noise exceeds every difference. A long history was not measured.

| Seconds | Wall, before | Wall, after | Entry node's CPU, before | After |
|---|---|---|---|---|
| `pay`, 100,000 rows | 6.9, 8.2 | 9.3, 7.3 | 1.29, 1.25 | 1.51, 1.13 |
| SDK, 20,000 own references | 3.0, 3.8 | 4.4, 3.0 | 0.38, 0.41 | 0.40, 0.34 |
| SDK, 20,000 generated references | 2.5, 3.4 | 3.9, 2.8 | 0.25, 0.34 | 0.31, 0.31 |
| 10 `transfer`, own references | 2.0, 2.0 | 2.7, 2.0 | 0.16, 0.14 | 0.23, 0.15 |
| 10 `transfer`, generated references | 2.1, 2.1 | 2.3, 2.1 | 0.17, 0.16 | 0.18, 0.15 |
