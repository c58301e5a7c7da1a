# Signals to operators

Model-written. Figures are measured on four-node devnets unless labelled otherwise.

## Problem

The status, the halt report and the metrics each read the replica's last snapshot as a fact about the network. So a frozen
snapshot stayed `live`, a node without peers declared a halt, and a late vote was a missing operator. One function,
`assess_node`, now decides what the node can know, and a gauge that it cannot know is absent.

## Decisions

| Question | Rejected | Chosen |
|---|---|---|
| Who does not vote | The last height's prevotes: they list whoever is late. Ten missed heights alone, my first design: collectors report only the prevotes that precede the decision, so a slow validator misses every height and the margin is falsely thin | Ten missed heights and no recent `can_vote` claim. A validator sends one every four heights, only while its prevotes go unseen. With 100 such validators each node receives 25 more messages a height (extrapolated). A Byzantine validator can overstate the margin by its own stake, as it can by voting until it matters |
| A node without peers | A new `state`: programs that wait for `halted` would break | `is_isolated`, with no halt in the report |
| The halt alert across a restart | The block's age: it fires on every joining node. `keep_firing_for`: it outlasts the halt | `last_over_time` of a gauge that is absent while unknown |
| A wrong clock | Comparison with Prometheus's clock, which may be the same clock | The median of local finality time less block time |
| Days until the disk is full | A linear fit of raw free space, which checkpoints move by their size | Hourly minima, three hours apart |
| Copies of a resent transfer | A set of all ids: about 500 MB at the backlog limit (extrapolated) | Exact up to 65,536 transactions, then a sample by fingerprint |
| A hung node on the page | A short request timeout: the page would never load over a slow link | "no answer" after 1.5 s, while the request continues |
| Amounts at 390 px | A scrolling table. It passed the test, and the screenshot showed 987,654,321 clipped to 987,654 | Rows that wrap between cells |
