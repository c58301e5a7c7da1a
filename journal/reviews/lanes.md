# Review of the lanes and the simulator

A model that did not write them read `crates/protocol/mempool`, the replica's `dissemination.rs`, `interface.rs` and `resource_limits.rs`,
the node's `batch_sender.rs` and `testing/simulator`, against section 8 of `spec/consensus.md`.

| Finding | Action |
|---|---|
| No rate quota | C31 and C32; see `lanes.md` |
| A comment claimed that forwards could not use up a lane's guaranteed quota. One peer could forward three quarters of `backlog_limit` into one lane | Limited per peer |
| One validator could fill half of the backlog and so disable all forwarding | A lane under half of its share still takes forwards |
| Forwards ignored the owner's limit of 32,768 batches (C29) | Both ends check it |
| A lane's equal share counted removed validators | It counts active ones |
| `seal_intake` and `list_widely_held` each did three jobs; the intake had its own token bucket; block fetches were cancelled in two places | Split, or written once |
| The simulator did not check C8 | It checks every prevote. Without C8, 44 of seeds 0 to 599 fail (measured) |
| No seed reached a backlog quota | Every eighth seed has small quotas, and its Byzantine validators flood. Other seeds keep their scenarios |
| `batch_sender.rs` | No finding |

Not changed: a forward to a Byzantine or crashing validator is lost until the client resends. Simulated blocks are never full, and
the simulated Byzantine proposer obeys the quota; unit tests cover both cases.
