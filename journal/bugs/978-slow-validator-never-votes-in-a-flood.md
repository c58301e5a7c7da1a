# Bug 978: a slow validator never votes while every block has transactions

The simulator found it: seeds 300,072,870, 300,146,293 and 300,170,467 on 3a291c0. **It is open.** No answer is wrong, and finality continues.

**How it showed.** "Does not vote", 90 s after the heal. In each seed a Byzantine validator floods its lane for ever, and the node's executor needs 1.5 to 4.8 s
for a block with transactions. The others finalize a block every 0.3 to 0.6 s (simulated).

**Cause.** A prevote for a value needs the voter's own result (C9). The others form a quorum first. The node then fetches the certified outputs (C25), and leaves
the height before its prevote deadline. It is also lagging, and so gives up its turns as the proposer (C13).

**Fix.** None was tried, because no option below gives a vote that can count.

| Option | Why not |
|---|---|
| The others wait for it | The slowest validator, or a Byzantine one, would set the block rate |
| It executes every block instead of fetching | It falls behind without limit, and its votes are for final heights |
| It signs `failed` or `nil` before it fetches | That satisfies the check and helps no quorum |
| It votes for the certified result | It would attest a result that it has not computed, on which S2 rests |
| It proposes although it lags | It enters each height late, so each of its turns delays a block |

The fix of [bug 979](979-withheld-lane-keeps-a-validator-from-voting.md) does not apply: this validator has the batches, and lacks only the time.

**Tests.** In `testing/simulator/tests/regressions.rs`, `test_bug_978_*` is expected to fail, and did in 26 of 32 schedules.
`slow_validator_votes_during_a_flood_once_the_quorum_needs_it` passes: rounds then wait for the validator (C15), as P4 requires.
