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

**Test.** `testing/regressions/test_bug_1039_*.py`.

**A wider case**, found by another model tester. A source with only the abandoned branch passed `--to-height=250`, although the listed node served other blocks at its later heights.
The search for the anchor now records such a height, and an audit without a link then fails. That also refuses a range below the fork, unless a trusted header proves it.
The test is `test_bug_1039_pruned_range_below_a_contradicted_block_fails`.

## Open

A source with only an abandoned branch still passes if the listed nodes have pruned all of its heights. Nothing distinguishes it from a lagging store of the kept branch.
The same holds if a gap separates it from the kept branch (by reading; see [bug 1097](1097-later-gap-fails-audit-of-intact-range.md)).
`test_bug_1039_store_with_only_the_abandoned_branch_does_not_pass` is marked as expected to fail.
