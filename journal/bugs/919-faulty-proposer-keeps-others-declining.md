# Bug 919: a faulty proposer keeps all restarted validators declining

**Closed by the [restart manifest](../restart-manifest.md).** No permit lets a quorum rejoin (F10), so the idle-round counter is gone.
The text below describes the earlier design, whose rules F5 to F8 and tests are gone.

The simulator found it in seed 100,034,017 with the fix of bug 893. It has not been shown on real processes.

**How it showed.** All validators restarted at height 1. Only a Byzantine one proposed, to 79% of the stake, without a validator that Q2 needed. No block followed in 180 rounds (simulated).

**Cause.** After a restart within two heights of the genesis or of a rejoin, a validator declines its turns until a rotation has had no block with a supermajority's prevotes (C20).
The Byzantine proposer obtains those once per rotation.

**Fix.** The signing record has the height at which a recovery needed a permit, and only that makes a restarted validator decline. Records of earlier releases keep the assumption of bug 872.

| Option, by argument | Why it was not taken |
|---|---|
| Rely on the permit that the node stores | A standby with the same signer lacks it, once the peers have restarted |
| Ignore dispute certificates, or those of proposers with under a third of the stake | A rejoined validator would sign a second proposal during a real dispute (bug 416) |
| Ignore a certificate whose missing voters could complete a quorum | The same, if a voter is slow |

**Open.** The halt remains if every correct validator did need a permit. Those count toward the Byzantine third at the height of their rejoin (C20).
A validator sees the same messages as in a real dispute with a slow voter, in which `test_bug_416_rejoined_validator_proposes_only_if_no_other_does` forbids a proposal.

**Why no rule closes it** (an argument, not model-checked). Only a correct proposer ends this halt, and each has lost its record, so its proposal can be its second (bug 416).
A fix must therefore propose in rounds that a real dispute produces too. It would replace a halt that needs a Byzantine validator and the loss of every correct record with a conviction that needs no Byzantine validator.

| Further option, by argument | Why it fails |
|---|---|
| Relay the block to the validators that the proposer omitted | The proposer sends it so late that the needed voter is still executing at the deadline |
| Propose if a needed voter prevoted `nil` without knowing the proposal | The same. That voter then knows it, and looks slow |
| Propose after `k` rotations of disputes | A real dispute outlasts any `k`, and its rounds are replayed after the rejoin |

**Test.** `test_bug_919_*` in `crates/protocol/replica/tests/protocol/operator_commands.rs`: one was seen to fail without the fix, and one is the expected failure.

**Cost.** At most 9 bytes in the signing record (counted).
