# Review of standing swaps and of the halt's operation

A model-written review of `c70456ca`, by a reviewer that wrote none of it. It follows `swaps-collectors-commit-relay.md`, after which early
proposals and collectors changed. It found no way for standing swaps to weaken S1 to S3, or to end a halt that P4 requires. It found one way
for them to prolong a halt.

## Findings

| Severity | Finding | Fix |
|---|---|---|
| High | **A standing swap to a faulty cross-check never ended.** Two small Byzantine implementations prevote a third's wrong result, so three "agree", and a correct validator swaps. A certificate for the correct result then contradicts its new primary. It stayed diverged beside its correct executor, and its stake halted the chain | The swap ends when its new primary is contradicted (SW2) |
| Medium | An isolated validator held its intake for ever if a membership change, and no connection, ended its isolation. The sweep found it, but it needs no standing swap | The isolation is evaluated again while intake is held |
| Medium | No simulated adversary could cause the first finding: colluders only echoed each voter's own result. The scripted runs also used no collectors and no early proposals | `EndorseWrongResult`, and two tests |
| Low | The halt report advised swaps away from three of four implementations, which can never give a quorum | It says how many must be patched |

## Checked by reading

- `evaluate_quorum` decides every tally and certificate. A standing voter's stake stays in its implementation's denominator.
- A collector only passes on certificates, which each receiver verifies. A vote's signature covers its declaration, so nobody can add or remove one.
- A queued vote counts only after verification. SW2 reads unverified prevotes, but only from their signer's own connection, and only to decide when to swap.
- An early proposal is built on a lock, which is a prevote quorum under the same rule. It carries no vote.
- With three faulty or Byzantine minority implementations, Q1 and Q2 can hold for a wrong result. Q3 still fails, because a swapped voter attests only what it computed.

## Simulated

Default seeds finalize about 90 blocks per 1,000 seeds on standing votes. The sweeps below changed the generator temporarily: every seed has standing
swaps and an executor bug.

| Sweep | Seeds | Blocks on standing votes | Result |
|---|--:|--:|---|
| From 71,000,000, on `0aa9f40b` | 11,999 | Not counted | 71,010,697 is the second finding. The one seed with 320 validators had no result after 28 minutes, nor after 13 with the fixes. It used 14 GB, and the cause is unknown |
| From 71,006,000, on `c70456ca` | 8,000 | 5,167 | 71,006,238 is the first finding, and passes with the fix |
| From 71,004,980, with the fixes and 40 validators | 60 | 10 | No seed failed |
| From 72,000,000, with the fixes: one minority implementation is faulty, and the other two are Byzantine, up to a third of the stake | 4,000 | 379 | 693 swaps began, and no seed failed |

`testing/simulator/tests/standing_swaps.rs` fails if standing votes count as independent for Q3, if they enter Q2, or if two other implementations suffice.

## As an operator

One run on eight validators of four operators, founded by the operator guide, with TLS, tokens and a faulty `flat`.

| Step | Result |
|---|---|
| SIGTERM to each of seven nodes, with a transfer pending there | Each exited within 52 ms, and the transfer settled while it was down |
| A start, until `/health/ready` | 0.5 to 1.2 s. `qledger_voting` was 1 each time |
| `status` at a node that runs no `flat` | It named the transaction, the account, the operators, the missing stake and the command |
| One `swap --from flat` through another operator's node | It swapped both of that operator's `flat` validators, and finality resumed |
| The same with one validator paused | It swapped the other, named the paused one and exited with 1. A repetition swapped that one |
| `swap --to flat` afterwards | Refused, because a certificate had contradicted it |
