# Bug 3303 (open): a node counts as ready although its block guard fails, and a spare although its clock is wrong

A model tester found it. It breaks G16 and C34.

**How it shows** (measured).

| On a healthy chain | Result |
|---|---|
| `signer assign` at a needed validator's spare, whose clock is 60 s behind or whose guard program fails | `qledger_spare_ready` is 1, the command exits with 0, and the chain halts. The failover timers did not move the signer back within 20 s |
| A validator has a remote signer, and its guard program fails | It votes for no block, but reports `live`, `is_voting` and no `problem`, and `/health/ready` gives 200 |
| A removal makes the quorum need that validator | The removal takes effect, and the chain halts |

**Causes.**

1. `check_readiness` (`crates/node/node/src/failover.rs`) ignores the clock check. The promoted replica starts without clock samples, and a halt gives it none.
2. `find_voting_error` (`crates/protocol/replica/src/availability.rs`) has no case for `Refusal::GuardFailure` or `Refusal::Guard`. The block guard starts only at the first executed block, so a spare or joiner never tries it.

**Possible fix,** not tried. Add the clock check and a trial of the block guard to the spare's checks, and report both refusals as voting errors.

**Test.** `testing/system/failover/test_readiness_with_faulty_clock_or_guard.py`, three expected failures. They check the reported readiness, not the halt that follows.
