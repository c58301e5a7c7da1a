# Bug 3303: a node counts as ready although its block guard fails, and a spare although its clock is wrong

A model tester found it. It breaks G16 and C34.

**How it showed** (measured).

| On a healthy chain | Result |
|---|---|
| `signer assign` at a needed validator's spare, whose clock is 60 s behind or whose guard program fails | `qledger_spare_ready` is 1, the command exits with 0, and the chain halts. The failover timers did not move the signer back within 20 s |
| A validator has a remote signer, and its guard program fails | It votes for no block, but reports `live`, `is_voting` and no `problem`, and `/health/ready` gives 200 |
| A removal makes the quorum need that validator | The removal takes effect, and the chain halts |

**Causes.**

1. `check_readiness` (`crates/node/node/src/failover.rs`) ignores the clock check. The promoted replica starts without clock samples, and a halt gives it none.
2. `find_voting_error` (`crates/protocol/replica/src/availability.rs`) has no case for `Refusal::GuardFailure` or `Refusal::Guard`. The block guard starts only at the first executed block, so a spare or joiner never tries it.

**Fix.**

- The node tells the replica when its block guard has failed twice in a row, and when it answers again. Meanwhile a validator has the voting error `GuardFailure`, and neither it nor a joiner claims that it can vote.
- A node with a remote signer starts the block guard without a block, and again every 2 s after a failure. So a spare tries it too.
- A spare is not ready while that guard fails, or while the clock check finds its clock wrong.

The two refusals are not counted, although that was the first idea: a healthy validator that lags gets `Refusal::GuardFailure` for a block that is no longer stored. A refused verdict has the alert `QledgerGuardRefused`.

**Limits.** A spare reports a failing guard 2 s after its start, and a wrong clock after four new blocks. One that starts during a halt has no clock sample, and counts as ready, because requiring one would prevent the failover that ends the halt.

**Test.** `testing/system/failover/test_readiness_with_faulty_clock_or_guard.py`. It checks the reported readiness, not the halt that followed.

**Cost.** A spare runs one idle guard process.
