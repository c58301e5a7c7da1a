# The guard's integration and the two verifiers

A model tester read the host's side of [guard.md](../../spec/guard.md) and [verifiers.md](../../spec/verifiers.md) at cda6905a. It did not read the guard's source, and ran nothing.
It found no plain situation in which a key signs without approval, or a healthy chain halts permanently. Each finding is **by reading**, and needs an unusual step.

## Findings

1. **Registering the name of an executor on trial stops its validator.** `check_name` allows an unregistered name in any role, and runs only when the executor starts. Under rule version 4, let `[executors.flat]` name a program
   that calls itself `new`, and then add the implementation `new`. U15 refuses the next vote, U16 ends the executor, and each restart fails with `WrongName`. If the quorum needs that validator, the chain halts until a `node reload` or a swap.
   The change is admitted without a warning. Before the guard, the executor ran until its next restart.
2. **One unregistered program in two roles stops its validator, and nothing recovers.** `node check` and `node reload` accept it. U15 refuses a vote that attests both roles. U16 checks each attestation alone, where both pass,
   so no executor fails and the next vote is refused too. The refusal is right, but `check_program` should refuse that configuration.
3. **A false `QledgerGuardRefused`.** With a missing `signing-guard` or another guard program, the guard starts at the genesis. On a chain with a restart, `start_signer` sends the manifest before any transition.
   If its approvals do not suffice under the genesis membership, the guard refuses with `restart` while the signer ignores it. The records then converge, but the critical alert reports a bug.
4. **The block guard does not report a lost batch.** `send_block` maps a damaged batch to a refused vote, and sends no `BatchesLost`. The executors already have their results, so nothing fetches the batch again.
   That validator cannot vote for the block until it executes it again. It needs damage between the executors' read and the guard's, as after a guard's crash in a halt.

## Read without a finding

| Situation | Why it holds |
|---|---|
| Upgrade from c2c08686 | The initial record is complete, the guard follows the transitions, and the merge takes the signer's limits. A signer with wire version 3 is refused, so none signs without a guard. **No upgrade test has a remote signer** |
| Failover, reconnection | Both records stay at the signer. `Start` gives both the same nonce. A spare follows its validator's verifier |
| Backup and restore | A backup omits both records, and a restore keeps both. A copied `signing` makes both incomplete |
| Key rotation | Neither record names a key, and a new session starts a new guard |
| A guard's crash, a full disk | The gate refuses each signing request until a merge. A merge that lacks a membership reports `MissingMembership`, so the host supplies it |
| A stake change | The generation discards earlier verdicts, waiting copies are verified again, and the stored batches are checked before the next vote |
| The guard's frame limits | A block has at most 92 MB of rows, and the members, validators and operations stay below 8,192 |
