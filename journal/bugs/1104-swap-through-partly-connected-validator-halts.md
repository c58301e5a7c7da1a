# Bug 1104: through a validator with a failed link, `swap` skips its check and halts a live chain

A model tester found it. 04284e4 has it too.

**How it showed.** One validator was down, and the first listed one had a failed link. `quorum analyze` reported no quorum, and `swap` exited with 0 and halted the chain.

**Cause.** `swap` assumed a halt if one node's available validators formed no quorum, or could complete none of the current results. A validator that this node does not reach may still vote.

**Fix.** The check is skipped only in a reported halt, or if no result can get a quorum even with every validator whose vote is unknown.
Otherwise a swap proceeds only if the validators that the node reaches form a quorum afterwards. The API and the socket share this rule.
Outside a halt, a node reports a margin of 0 as unknown, so `swap` and `quorum analyze` prefer another listed node, and `status`, the page and the metric give no margin.
While a listed node does not answer, the commands poll the others, so that they see a halt once it is reported.

**Options.** Preferring another node's report does not cover a single node or `--config`. Recording whether a block followed the loss of the quorum leaves the bug for one block interval after a link fails. Neither was built alone.

**Test.** `testing/system/governance/test_swap_with_partial_view.py`. The first test was seen failing. The second checks that a swap at the start of a halt still proceeds.

**Cost** (counted). A halt is reported two block intervals and 1.5 s after the last block. If absent validators cause it, a swap that does not restore a quorum by itself needs that report:
`swap` retries for 4 s, which covers intervals up to 1.25 s, and then refuses. In a model tester's run with a 5 s interval, the refusal did not ask for a repetition. In that period, an unresponsive listed node delays any swap by at most 5 s.
