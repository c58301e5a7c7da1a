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

## A node that cannot do its job

A validator whose token refused every signature was ready, voting and part of the margin. `can_vote` had two definitions, and
neither looked at the key. `find_voting_error` now names one cause for the status, readiness, metrics and peers. The cases are in
`testing/api/test_health.py` and `testing/web/test_status_page.py`. The rejected options below were reasoned about, not built.

| Question | Rejected | Chosen |
|---|---|---|
| A token that returns | A new session only, the earlier design: with SoftHSM the node never signed again after a 3 s outage | Finalize and initialize the module after each failure, at most every 250 ms per key. The module owns all sessions, because an old handle could name a new session. Keys of one module therefore sign one at a time |
| A wrong PIN | Remembering it in the process only: the unit restarted every 2 s, and each start logged in | Exit status 78, which the unit does not restart, and no use of a token's last attempt. `ExecStartPre=` is gone, because `RestartPreventExitStatus=` ignores it |
| An unreadable tokens file | Keeping the previous tokens, which keeps a deleted one | Admitting nobody, as for observers |
| Readiness in a halt | Failing for every cause: a block that crashes one implementation would remove all of its nodes from their load balancers | A closed round and a restarting executor are ignored during a halt |
| When an observer has caught up | The validators' rule, which needs answers from 2/3 of all stake | 2/3 of the connected stake, then 1 s. `min_height` and the read barrier protect its clients |
| The first difference on every node | Starting the other side's executor: it costs a state import, and a running cross-check can be promoted by a swap | Validators send what they found. It is shown with their stake, and the parties and amount come from the node's own batches |
| Another validator's failed check | Believing any report: one Byzantine validator could hide the right remedy | A remedy is dropped on the node's own check, or on reports from a third of the stake |
