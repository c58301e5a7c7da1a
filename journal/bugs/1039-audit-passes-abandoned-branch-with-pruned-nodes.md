# Bug 1039: `audit` passes the abandoned branch if the listed nodes have pruned its last height

A model tester found it.

**How it showed.** A store had the abandoned branch up to height 1024, and the kept one up to 448. The listed node had pruned both heights. `audit` passed heights 1 to 1024.

**Cause.** Without a header from the nodes the audit followed the longer branch, and `Client::confirm_header` accepts the certificate of a block that every node has pruned.

**Fix.** One rule replaces the selection by length (AR10). The audit finds an anchor: a block of the source that the listed nodes or the trusted header prove.
Parent hashes must link the last audited block to it. If the nodes have pruned that block, the anchor is a later one. This also applies to a data directory.
Heights above the anchor pass on their certificates, as in 04284e4, but only if the store has no second block between the anchor and the last height. The audit names them.

**Options.** The first fix searched only the requested segments for two blocks. It passed a range with only the abandoned branch, and caused [bug 1044](1044-audit-scans-every-pack-with-pruned-nodes.md).
Failing whenever the nodes prove no link was tried. It failed the audit in the test of bug 1046, whose store had one branch and lagged behind the nodes' retention. 04284e4 accepts that (by reading).
Tracing the anchor's ancestors before every audit would read each pack twice, and was not tried.

**Cost** (counted). An audit of pruned heights reads the later blocks serially, up to twice the distance to the first height that the nodes serve.
Without a link, it lists every segment below `--from-height`, in parallel, and reads those with several packs for one height. Offline, an audit of two branches needs a trusted header above the fork.

**Test.** `testing/system/audit/test_audit_branch_selection_without_headers.py` and `testing/system/audit/test_audit_contradicted_by_nodes.py`.

**A wider case**, found by another model tester. A source with only the abandoned branch passed `--to-height=250`, although the listed node served other blocks at its later heights.
The search for the anchor now records such a height, and an audit without a link then fails. That also refuses a range below the fork, unless a trusted header proves it.
The test is `test_pruned_range_below_a_contradicted_block_fails`.

## The last case

A source with only an abandoned branch still passed if the listed nodes had pruned all of its heights, or if a gap separated it from the kept branch.
Nothing distinguishes it from a lagging store of the kept branch.

**Fix.** One rule replaces the exceptions (AR10). While a listed node answers, no height passes on its certificate. The audit always searches for a block of the nodes,
whatever the trusted header is, and any contradiction fails it. A hash link to the trusted header suffices only if the nodes have pruned what could link, or are behind it on the same branch.
That also fixes bugs [1101](1101-partitioned-node-fails-audit-with-trusted-header.md), [1117](1117-trusted-header-above-restored-head.md), [1121](1121-audit-passes-abandoned-branch-in-halt.md) and [1122](1122-pruned-trusted-header-hides-contradiction.md).

**Options** (by reading). Refusing whenever a node is listed but none answers would end the offline use with `--devnet`, which 04284e4 documents. That case remains an offline audit.
Refusing a trusted header that the nodes have pruned would leave no way to audit an old backup while `QLEDGER_NODES` is set.

**Cost** (counted). An intact source that ends below the nodes' retention, or has a gap below it, now needs a trusted header of its last audited height or a node with that history.
That narrows the fix of [bug 1097](1097-later-gap-fails-audit-of-intact-range.md). With a trusted header and pruned nodes, the later blocks are read twice.

**Test.** `test_store_with_only_the_abandoned_branch_does_not_pass`. Three tests expected a pass on certificates: those of bugs 1039 (`--to-height=5`) and 1097 now expect the refusal,
and a pass with a trusted header. That of bug 1046 lists the nodes with the history. `verify` has the same case, which is [bug 1141](1141-verify-passes-pruned-abandoned-receipt.md).
