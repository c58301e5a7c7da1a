# Payments, recovery and the guard: a second tester's check

A model tester, who wrote none of the code, ran the programs of 61662d13 as separate processes, with four validators on an overloaded machine. All results are measured. The probes without a find are not in the repository.

## Finds

| Bug | What happened | Control |
|---|---|---|
| [1980](../bugs/1980-cancel-takes-an-old-cancel-as-its-own.md) | A running retry paid a row after `pay --cancel` had reported it as cancelled | No node hides the batch record |
| [1981](../bugs/1981-proposal-ignores-the-shorter-branch-of-a-store.md) | A proposal omitted an archived payment of a fork's shorter branch | A store with only that branch |
| [1982](../bugs/1982-proposal-accepts-a-truncated-backup.md) | A proposal accepted a truncated backup without a line | The intact backup |
| [1983](../bugs/1983-local-signer-in-a-lost-membership.md) | A restart never became final, and the recovery page had no step for it | The signing records are deleted |
| [1984](../bugs/1984-missing-guard-record-hides-the-signers-head.md) | A proposal omitted the signers' later head | The guard records are intact |
| [1985](../bugs/1985-sdk-saves-a-conflict-for-a-discarded-branch.md) | One node stopped the Python SDK with a proof of a discarded branch | The commands, with the same answers |
| [1986](../bugs/1986-verify-accepts-a-receipt-of-an-unnamed-branch.md) | `verify` without a node accepted a discarded receipt | The manifest names that branch |

## Without a find

| Probe | Runs | Result |
|---|---|---|
| Random faults beside transfers, with a remote signer and a spare for the 62% validator: killed guards, deleted and old guard records, crashes of all processes, forced failovers, 24 key rotations, 10 executor swaps and 5 changes of `signature_verifier` | 3, with 276 steps | Four blocks followed each step within 3.1 s. 1,253 transfers gave exact credits. No guard refusal was logged, and no evidence was recorded. Only the third run swapped, because the first two gave a wrong option |
| The block guard, and then the remote signer's guard, is paused at the validator that every quorum needs | 1 | Finality resumed after 31 and 33 s |
| The documented key rotation with a second signer and a spare, while that signer's guard is killed. Then a failover back | 1 | Finality continued |
| Guard records are deleted before a manifest, between its adoption and its first block, or afterwards, on a chain with a rotated key | 1 each | Finality resumed |
| Holds: the create is killed, cancelled or repeated after its window. Posts of other amounts, a void and the SDK's post compete. A dead node, an honest one, and one that replays or drops answers are listed | 1, with 174 holds | Every exit status and view agreed with the balances |
| A node replays a discarded branch's receipts, proofs of absence, batch records and headers to `transfer`, `payment`, `pay`, `verify` and the SDK. The manifest names that branch, or does not | 2 each | With a listed node, no wrong outcome and no second payment. See 1985 and 1986 |
| Every node loses all batches in a crash. In one run a node also loses its disk. `apply` is repeated | 2 | The proposal demands `--discard`, and the chain resumes |
| An earlier manifest is applied again after a second total loss, with plain copies with and without a store, and with `node backup` | 1 each | No validator votes without a new manifest, and a store's later blocks are kept |
| Bugs 1510 and 1580: an observer's store has an empty or truncated last pack, or a damaged earlier one. The observer is stopped, unlisted or listed | 1 each | The proposal stops, or calls its list incomplete. After the repair all three payments are kept |
| Bug 1511: the nodes have lost two restarts, and have the longest branch | 1 | Both later incarnations are named, with their payments. `node restore` reaches the latest |
| Bugs 1781 and 1512: a fork below the pruned height, with either branch as the base | 1 each | No kept receipt is listed as discarded. Only the discarded branch's client stops, and `restart accept` mentions proofs of expiry |

## Not tried

The Rust library except through the commands, a signature on which the verifiers disagree, a PKCS#11 key, members' tokens, and `pay` killed on two machines, which [the first tester](payments-and-recovery-tester.md) ran.
The lost batches were those of final blocks: no run ended with a block that was only locked. Bug 1512 was checked only by that message, without a replaced order.

## Noticed

- A paused guard halts a validator for 30 s. Three seconds into that, its status still said `live` and voting. The failover timer did not act, and the log calls the guard "the executor".
- If the nodes store final blocks without their batches, the proposal says that nobody has those blocks, and lists none of their receipts. If no signer's head names them either, each node refuses the manifest, and suggests `--source`.
- A manifest that was signed but never needed, if applied after a later total loss, makes the nodes report their stores as read. Only `--source` then shows the archived payments.
- A new client that first hears the head of a discarded branch stores it, and then needs `restart accept`, although an honest node is listed.
- If the discarded branch's holder has pruned the fork, a payment of the shared history is listed with `"is_discarded": false`, as if only the kept branch had it.
