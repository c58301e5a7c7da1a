# Deterministic simulation

Problem: the replica's rare paths (restarts, locks, disputes, forked lanes) need more fault combinations than real
processes can run. [`testing/simulator`](../testing/simulator/README.md) drives the production replica on a simulated clock.

## Result

Measured: `--seeds 0..100000 --threads 16` passes in 559 s (4,387 CPU seconds), on a 32-core machine that ran other
work at a load average of about 100. The counts are of simulated events in that run, which predates
the commit "Seal lanes often only while a proposal is imminent". An earlier run, at a load of about 50, took 265 s and
failed one seed, the forgotten block below.

| Counter | Count | Counter | Count | Counter | Count |
|---|--:|---|--:|---|--:|
| Steps | 491,245,934 | FinalizedBlocks | 1,578,038 | FinalizedTransactions | 8,265,199 |
| SeedsWith4To7Validators | 88,113 | SeedsWith8To31Validators | 11,825 | SeedsWith32To319Validators | 52 |
| SeedsWith320Validators | 10 | | | | |

Faults, operator actions and Byzantine behavior:

| Counter | Count | Counter | Count | Counter | Count |
|---|--:|---|--:|---|--:|
| Delay | 98,169 | Loss | 95,525 | PhaseLoss | 95,159 |
| ConsensusLoss | 97,531 | Disconnect | 96,792 | Partition | 97,333 |
| OneWayPartition | 96,496 | Pause | 193,149 | ClockSkew | 96,960 |
| SlowDisk | 96,612 | Crash | 96,248 | CrashBetweenEffects | 145,738 |
| TotalPowerLoss | 96,484 | UnsyncedRecordLost | 12,356 | UnsyncedBatchLost | 2,551,635 |
| UnsyncedBlockLost | 10,999 | DiskRollback | 27,854 | EmptyDisk | 15,323 |
| SigningRecordLoss | 15,344 | ExecutorKill | 197,675 | WrongResult | 50,708 |
| ExecutorCrash | 47,427 | ExecutorHang | 18,163 | BadImport | 12,830 |
| Swap | 116,952 | Patch | 159,167 | OperatorRejoin | 60,094 |
| ValidatorAdded | 9,153 | ValidatorRemoved | 7,460 | StakeChanged | 5,614 |
| ParametersChanged | 12,722 | ValidatorUnjailed | 2,391 | KeyRotated | 58,284 |
| TwinStarted | 246,053 | EquivocatingProposal | 38,727 | ColludingVote | 16,951,444 |
| WholeImplementationByzantine | 10,139 | ForkedBatch | 833,058 | WithheldBatch | 562,576 |
| WithheldCutProposed | 37,562 | FutureRoundFlood | 1,103,568 | ForgedBlock | 54,131 |
| FalseRecoveryAnswer | 2,379,627 | | | | |

Protocol branches:

| Counter | Count | Counter | Count | Counter | Count |
|---|--:|---|--:|---|--:|
| RoundFailed | 4,567,395 | RoundDisputed | 939,433 | FinalizedAfterRoundZero | 418,742 |
| FinalizedInRotationRound | 131,723 | FinalizedWithDeclaration | 67,851 | FinalizedOnCrossChecks | 589,968 |
| ValidBlockReproposed | 253,559 | DisputedBlockReproposed | 338,547 | LockedNilPrevote | 14,910 |
| UnlockedPrevote | 1,044 | FailedPrevote | 206,572 | EnlargedVote | 339,019 |
| LockRestored | 113,879 | Abstained | 220,827 | Rejoined | 45,153 |
| DoubleSignAfterDiskLoss | 6 | Diverged | 25,312 | DoubleProposalExposed | 74,985 |
| DoubleProposalRecorded | 28,317 | DoubleVoteRecorded | 46,667 | LateProposalRelayed | 146,050 |
| StoredProposalCompared | 93,076 | InvalidInputRejected | 33,010 | BlockFetched | 2,045,828 |
| BatchesServed | 2,288,839 | BatchesDropped | 1,297,357 | BatchesResubmitted | 94,732 |
| IntakeForwarded | 136,187 | DuplicateSkipped | 1,479,244 | ProgressDespiteByzantine | 6,728 |
| ProgressDespiteBug | 11,587 | | | | |

## Bugs found

No seed forked the chain or finalized a wrong result. The tests are in `tests/regressions.rs` of `testing/simulator` and
`crates/protocol/replica`. Each was seen to fail without its fix. `forgotten_block_is_resolved_again` pins a seed, so a change of
timing can make it miss its state.

| Effect | Cause | Fix | Test |
|---|---|---|---|
| Permanent halt | A restarting validator counted its own stake towards the third that proves a round, so one false recovery answer moved it to round 2^32 - 1. | C18 bounds an unproven round. | `false_round_in_a_recovery_answer_does_not_halt_the_chain` |
| Permanent halt | The only cross-check ran the faulty implementation, and no certificate could form to contradict it. | C23 starts another. | `faulty_cross_check_does_not_block_independence` |
| Halt until a new batch arrives | A block that was forgotten and proposed again was never resolved again, so the validator kept prevoting `nil`. | Each round clears the last attempt. | `forgotten_block_is_resolved_again` |
| Transfers not finalized | After an owner's crash forked its lane, holders preferred different branches until the lane grew again. | C28 follows the announced head. | `holder_reports_the_announced_branch` |
| Honest proposal rejected | A proposer re-proposed the next round's disputed block before joining that round. | It joins the round instead. | `proposer_does_not_repropose_a_block_of_a_later_round` |
| A validator can abort its peers | A lane head with sequence 2^64 - 1 overflowed a request's range. | The subtraction comes first. | `largest_lane_sequence_does_not_panic` |
| A new validator can abort its peers | Its prevote for the height before it joined was indexed into the previous membership. | Only members' prevotes are noted. | `prevote_from_before_its_sender_joined_does_not_panic` |

The last two came from reading the code. The simulated adversary was then extended to reach them.

### Stale disputed block after restarts (seeds 2,032,001 and 2,032,185)

Both seeds finalized nothing within 90 s of the heal. The cause was in the replica; the simulator is unchanged. Most validators
restarted after a dispute and lost the prevotes that exempt its block from the time check (C8). Each still proposed that block
once from its recovery answers (C18), although it was older than `clock_tolerance_ms`. Most validators, including the proposer, then
prevoted `nil` after the execution timeout. This cost one round per restarted validator, and rounds grew to over 11 s.

The fix has two parts:

- **Filter.** A proposer replaces a reported block that fails C8 with a fresh one.
- **Confirmation.** Reports from a third of the stake satisfy C8. They include an honest validator that saw over 2/3 prevote on
  the block. Without this part, the filter could move a long halt to another block. Locks and quorums are unchanged.

The fix changes both runs early, so a pass alone could come from timing. A temporary build enabled each part only from 40 s, after
both heals, with identical traces until then. Time of the first commit (simulated):

| Enabled from 40 s | Seed 2,032,001 | Seed 2,032,185 |
|---|--:|--:|
| Neither | none | none |
| Filter | 46.6 s, fresh block | 40.3 s, fresh block |
| Confirmation | 40.1 s, disputed block | none |
| Both | 40.1 s, disputed block | 40.3 s, fresh block |

`stale_dispute_reported_by_under_one_third_is_ignored` fails without the fix, and `stale_reported_dispute_does_not_delay_finality` pins
both seeds. `stale_dispute_reported_by_one_third_is_proposed_again` covers the confirmation. Seeds 2,040,000 to 2,042,999 pass
(measured, one run), and the two seeds pinned earlier keep their traces.

Remaining limit: a validator that saw the dispute itself, or has it confirmed, still proposes the old block. If such validators hold
under a third of the stake, each of their rounds can time out before another proposer builds a fresh block.

## Failures that were errors of the model

- A Byzantine replica learned its own forged flood votes from recovery answers, and could not vote after it turned
  correct. Byzantine nodes no longer receive their latest vote.
- An operator discarded a key for a rotation that no node had synced. Keys now follow the durable chain.
- A removed validator with an empty disk knew no peer after every genesis key had been rotated. Observers now have a seed
  address. Real observers need the `seeds` setting for the same reason.
- A swap to the faulty implementation was expected on chain, although a declaration needs its validator's vote.
- The P3 check of a restarted node ran with a Byzantine implementation of 62%. S3 promises only agreement there, so the
  check now needs the one-third bound.

### Independent check of these corrections

A model that wrote none of them compared each with `spec/` and with the code before it.

| Correction | Verdict |
|---|---|
| No latest vote for Byzantine nodes | As strict. Honest nodes still receive theirs, and no check changed |
| Keys follow the durable chain | As strict. It models an operator who sees only published blocks. Each rotation must still be recorded, and its validator must vote again |
| A seed address for observers | As strict for validators, which get none. It hides a real limit, which the fault model now states |
| A swap to the faulty implementation | **Too wide, narrowed.** It also exempted a validator that runs the patched program and can vote. That swap must be recorded again |
| P3 needs the one-third bound | Correct for S3 seeds, where the Byzantine stake alone can complete the restart gate. **Narrowed** to those seeds, so that no other can skip the check. The fault model states the limit |

With both changes, seeds 0 to 4,998 pass (measured, one run).

### Three failures in seeds 1,000,000 to 1,099,999

Both causes were in the simulated operator. The replica, the checks and the timeouts are unchanged.

| Seeds | Effect | Cause | Fix | Test |
|---|---|---|---|---|
| 1,055,266 and 1,063,303 | A swap is not recorded | All validators drew declaration sequences from one counter. It passed 256, the limit for one validator, and the nodes correctly refused the later swaps. | One counter per validator. The highest sequences are now 49 and 46. | `operator_counts_declaration_sequences_per_validator` |
| 1,088,378 | Halt at height 7 | The membership expected after a pending removal missed a swap recorded in the meantime. The operator counted on an implementation that was about to have no validator, and its swaps left two, so Q2 could not hold. | That membership follows recorded swaps. | `operator_checks_pending_change_against_recorded_swaps` |

Both tests fail without the fixes. Each seed keeps its event order and times up to the first swap that the fixes affect.
Seeds 1,000,000 to 1,002,999 pass (measured, one run).

Real operators can cause the same halt, because a node does not refuse a swap that leaves too few implementations. Another swap ends
it: with the old operator model and one corrective swap at 30 s, seed 1,088,378 finalized a block 642 ms later (simulated).

## Deliberate defects

Each was applied alone to the production code and run on seeds 0 to 599, the subset of the test suite.

| Defect | Failing seeds | Main check that caught it |
|---|--:|---|
| Q2 dropped | 505 | the independent quorum rule, on certificates and precommits |
| Q3 dropped | 163 | the same |
| Lock ignored | 18 | a prevote against the voter's last precommit |
| Vote sent before its sync | 600 | the synced record when a message leaves |
| Precommit before its batches are synced | 54 | the synced batches when a precommit leaves |
| Fetched block's certificate unverified | 46 | the signatures and quorum of every commit |
| Proposals not compared | 62 | evidence on contact (P5) |
| Clients answered before the tip is known | 162 | a restarted node's height (P3) |

## Reaching conflicting locks

With fault periods of at most 14 s, 2,000 seeds gave 78 `nil` prevotes of a locked validator and no unlock, and 9,999 seeds
gave 415 and 5. Proposers learn the valid block too quickly. Sustained loss of proposals, prevotes and valid blocks, with fault
periods of up to 40 s, gave 1,426 and 91 in 9,999 seeds.

The two corrections to the simulated operator (a sequence counter per validator, and an expected membership that follows recorded
swaps) were checked by a model instance that did not write them. Both change only what the operator attempts. No check or timeout changed.

After the last replica change (`64b119d`), seeds 2000000..2100000 and 3000000..3100000 passed.

## A fork in seeds 4,000,000 to 4,099,999

Two of 200,000 new seeds broke P1: 4,025,946 ignored a lock, and 4,050,471 finalized two blocks at height 1. Over 400,000 earlier seeds,
the model check and three reviews had missed the cause, which was in the replica.

Signing waited until the previous block was durable (C17), but resuming after a restart or a rejoin did not. It moved the signing record
to the next height, which dropped the lock. After a power loss the validator had neither the block nor its lock, so it abstained (C19),
and later rejoined without the lock although its disk was intact. In the fork it held 62% of the stake, and only Byzantine
validators still had the block. The defect is also in 0.1.0.

Recovery now waits for the tip to be durable. The checker had only tested the consequence, which needs a power loss within
milliseconds, several lost disks or liars, and a rejoin. It now also tests the cause at every write of the record:
without the fix, **211 of seeds 0 to 599** fail that check (simulated).

## Three failures in seeds 6,000,000 to 6,599,999

| Seed | Effect | Cause | Fix |
|---|---|---|---|
| 6,427,577 | One replica step never returned, and the simulator ran out of 32 GB | Byzantine validators with 27% announced the last round, so they counted as `nil` (C13). With a 62% validator that was locked on another result, each round then ended without any message | A round that ends on `nil` lasts at least 25 ms |
| 6,223,478 | A node answered 21 heights low (P3) | It was restored from a backup of a membership in which it held 62%, so two liars with 17% completed its supermajority | It waits up to 1.5 s for a third of the stake without its own. If no honest peer answers by then, the stale answer remains possible: that membership's fault budget is exceeded |
| 6,198,025 | Halt at height 5 | The simulated operator considered a swap recorded, but a power loss dropped that block, and the validator then lost its disk. Two implementations remained | The operator repeats a swap until an honest disk holds its block. No check changed |

Requiring that third of the stake without a timeout was rejected: a 62% validator could then not restart while one other implementation is away.

A model instance that did not write the operator change checked it by reading the code: the old operator was wrong, because it treated
an unsynced block that no client could see as a record of the swap, and the new test is as strict, because no check, timeout or fault
changed and a swap now stays pending until its block is durable.

Seed 7,280,219 then halted for a related reason in the simulated operator. Every copy of a block that added a validator was lost, and the
operator checked its next swaps only against the membership with that validator. They left two implementations, so Q2 could not hold.
It now also checks them against the last durable membership. The replica and the checks are unchanged.
A model instance that did not write this change confirmed from the trace that the halt was correct. It found that the first version also ended
permanent faults during an ordinary sync, which weakened the test, and wrote the present one: outside swaps, only a block that no honest node holds counts as lost.

## A batch that was never fetched

In seed 8,061,838, one of 210,000, a validator with 38% of the stake missed a batch, which therefore never had a supermajority of holders.
It was also fetching a batch that a Byzantine validator had announced and that did not exist. Both fetches drew peers from one rotation and retried
in step, so with four peers the real one asked only the two Byzantine ones, for ever. Each fetch now has its own rotation.

Seed 9,053,218 then failed the P5 check, which exempts a prevote whose sender's key is no longer in the receiver's membership. It looked up the key that the
sender had at delivery, after a rotation, and not the one that had sent the message. It now uses the connection's key. The replica is unchanged,
and the fault model states that such a double proposal can go unrecorded.
A model instance that did not write the change checked it against the trace: the test was wrong and the run shows no P5 violation, because node 1 had
stored and broadcast the evidence by 4,202 ms, but the new test is not as strict in every case, because it adds prevotes from a former key that the receiver still lists
and exempts those from a key that it has replaced, whose signed proposal the replica could compare but ignores, which remains a gap in P5.

## A swap that was never recorded

In seed 10,015,166 a Byzantine validator withheld its votes from one that had swapped. That validator learned each block by catch-up, so its own votes
always arrived after finality, and proposers kept declarations only from votes of the current height. Finality was not affected. A verified late vote now counts too.

Across these runs, about one seed in 150,000 found something new, and the rate did not fall to zero. Larger runs should be expected to find more.

## A forked lane that stayed stuck

In seed 11,071,399, one of 100,000 on 5449de2, validator 12 crashed repeatedly before its first batch was synced, and sealed sequence 1 five times.
A flood had filled the backlog, so the abandoned branches used up the lane's share (C29). The trace shows each holder receive the owner's current batch and
refuse it. They preferred four different branches, so none had a supermajority, and the lane waited for C30, up to 2,048 heights. Finality continued.

Reading that code showed two more defects, which no seed had reached. A gap is fetched newest first, so a gap larger than the share fills it with batches that
cannot be finalized, without any fork. And the last batch of a refused reply started the next request at once, so holders downloaded the same batches in a loop.

| Option | Result |
|---|---|
| Evict other branches when the announced batch arrives | Rejected by reasoning. In the middle of a height a lock can depend on them, so a Byzantine owner could make every holder drop a locked block's batches |
| Apply the quota per branch, with a larger total | Rejected by reasoning. It only raises the number of forks that it takes |
| Let a proposer include a stuck lane's batch without a supermajority of holders | Rejected by reasoning. A Byzantine owner could then make honest proposers' rounds wait for fetches |
| Empty a lane between heights, once it has refused a batch and not advanced for 16 (f908bfe) | **Failed.** It fixed the seed, but in 7 of about 330,000 new seeds a lagging node deleted a batch that a later block already included, which the P2 check forbids. A reviewer also kept the lane stuck by resending the abandoned batches after each deletion |
| After a refusal, ask the owner for the oldest batches, by sequence number | Kept. Alone it fixes nothing, since the quota is already used up |
| A reserve of one more share, only for the owner's answer to that request, and only for batches that link to the finalized tip | Kept. It deletes nothing, and a third validator cannot use it up |

An owner that forks again can use up the reserve too, so it admits one more batch every 16 heights. One is enough: finalizing it rules out the other branches.
Until C30 empties the lane, that adds at most 128 batches to what a Byzantine owner can make a node hold (calculated).

The first version of the reserve was committed with its test for a long gap failing. The failure was twice put down to the fetch's backoff, and the test's wait
was raised to 6.4 s. The cause was a real defect, one of six that [the review](reviews/blocked-lanes.md) then fixed, and the wait is back at 1 s.

The request reuses `BatchRequest` with a zero hash, which a 0.1.0 node ignores. The fetch then continues by hash.

The exemption from the P5 check for a prevote of a replaced key is removed. The replica now compares that prevote's proposal with the one in memory. It does not
search former keys for it, because anyone can connect as an observer and could use up that shared budget.

## Two failures in seeds 13,000,000 to 13,499,999

Both were on 229d59c, and neither involves lanes.

| Seed | Effect | Cause | Fix |
|---|---|---|---|
| 13,047,469 | Halt, through 1,900 rounds | After a removal, one validator held 70% and needed the other two, which had claimed the last round while they were Byzantine. The test for a disputed round left out such validators, against C15. So every round counted as disputed, and the timeout stayed below the round trip | Every connected validator counts, as C15 says |
| 13,249,155 | A node answered 3 heights low (P3) | Two validators with 69% returned with old backups and heard each other first. Two peers with the tip were connected, and their answers were on the way | A starting node waits the second for every answer, not only for a third of the stake |

The second fix replaces two narrower conditions, each of which had been added for one failure. It costs a start 1 to 1.5 s while any validator is silent.
An executor's import runs during that wait.

## Evidence that a restart deleted

In seed 14,140,277, on b226792, one validator found and synced a double proposal of height 8, and lost power before it had sent the evidence or synced block 7.
It restarted at height 7, where the registry refuses evidence of a later height, and so deleted it. Such evidence now waits for its height.

## A round claim that outlasted a restart

In seed 15,332,784, on 26b9a5e, the chain stayed halted. Every proposer but one was jailed, diverged, or held a disputed block that was too old for the others (the
remaining limit above). That one proposed fresh blocks, but had claimed the last round while it was Byzantine, and the ballot kept the claim after its restart. So the
others prevoted `nil` at once in each of its rounds. A new connection now clears the claim in the ballot, as it already did in the peer's state.

## The check of 273a513

Seeds 16,000,000 to 16,299,999 pass. That does not show that no defect is left: the three runs before it found four in about a million seeds.

On the same commit (measured): all 42 scenario cases at full length, both 30-minute halts, and 15 minutes of `random-faults` at 15,000/s with 100 faults pass,
and all 16 deliberate defects are caught. Sixteen machines in two regions took 14 minutes of 15,000/s through 27 power losses, 10 of them of every machine, 25
partitions and 6 pauses, and the history of 12.6 million transactions passes. A network of eight was upgraded from 0.1.0 one node at a time, under 2,000/s.

## The rebuild around the signer

The scenarios changed, so the seeds above no longer select the same faults. All figures are simulated.

| Seeds | Failure | Cause | Change |
|---|---|---|---|
| 9 of 0..2,000 | A node "signed" before its executor was ready, or above its record | Model error: a restarted node repeats its own old precommit, which it found in a round certificate | An exact repeat counts as no new signature. Such a vote is also shown to the signer (C19) |
| 3,476 of 15,001..25,000 | A node's vote was not in its record | Model error: the check took a vote returned to its signer on a new connection for the sender's own | Only own votes are checked |
| 21,539 | The signer refused a precommit without its round's quorum | A late cross-check repeated a precommit (C12) after a later round's quorum had replaced the valid block. The refusal cost nothing else | `c12_vote_is_not_repeated_after_a_quorum_for_another_value` |
| 31,955 | A node rejected an honest peer's message | A relayed late vote with a declaration was verified under the current membership, in which its key had been rotated | `relayed_late_vote_of_a_former_key_is_ignored_without_a_rejection` |

After these changes, 20,997 new seeds between 35,001 and 55,999 passed. Seed 5,000, with 320 validators, passed before the last one.

## A header request that repeated forever

Seeds 397,483 and 468,018, on 81efb9b, halted at heights 2 and 10 for one reason. A lane had forked, and a validator whose vote the quorum needed held the
start of the proposed branch but preferred the other. Its header request (C30) reached down to its preferred head's sequence number, so the reply ended at a
held batch. The fetch dropped held batches from its chain, but only a preferred one linked it. So it requested the same headers again at once, and never a payload.

| Option | Result |
|---|---|
| Any held batch links the chain | Rejected by reasoning. A gap may lie below it, and payloads must arrive oldest first to fit the quota (C31) |
| Follow the held batch's ancestors. Link if they are complete, and otherwise continue at the first missing one | Kept |

Both seeds pass on 6fd915e without the fix, although the defect is still there. So a temporary build of 81efb9b enabled the fix only from 30 s, after both heals.
The next block was finalized 27 ms and 256 ms later, and both seeds passed (simulated). The simulator is unchanged.

`fetch_links_to_a_held_branch_that_is_not_preferred` and `fetch_continues_below_held_batches_of_a_branch_that_is_not_preferred` fail without the fix.
Seeds 0 to 1,999 pass with it (measured, one run).

## An early proposal that was taken for a finalized parent

Seeds 13,178,134, 13,377,846 and 13,397,927, on bf269a5, halted for one reason. A validator proposed early for height `h + 1` (C7), and its peers recorded that
as a claim to have finalized `h`. The round at `h` then failed, and the proposer entered the next with a round certificate that its peers lacked. Claims only
rise, so they discarded its claims of that round and never requested the certificate (C14). They requested block `h` forever instead.

| Option | Result |
|---|---|
| Also request certificates from peers that claim a later height, or let a status lower a claim | Rejected by reasoning. The false claim would still raise `network_height` and cause block requests |
| A proposal of round 0 claims only that its grandparent is finalized | Kept |

`early_proposal_does_not_mask_a_later_round_claim_of_its_sender` fails without the fix. The three seeds and seeds 0 to 1,999 pass with it (simulated, one run).
The last two seeds still send the same early proposal at the same time. The first takes another schedule.

The changed schedules failed `lagging_nodes_install_a_later_state`, in which only 1 of 20 random seeds had installed a state. Over 300 seeds of that scenario,
28 states were installed without the fix and 33 with it (simulated). Those 20 seeds keep their property checks. The test now scripts a restore from an
old backup, and requires 3 installations in 20 schedules. Requiring one in every schedule failed, because block sync can finish first.

## Three sweeps of 1,024,000 new seeds

No seed forked. The sweeps omit the seeds with 320 validators (5,000 modulo 10,000).

| Revision | Failures | Outcome |
|---|---|---|
| 4b1c6bf | Six stale reads (10,497,314, 10,625,812, 10,696,923, 11,445,578, 11,538,003 and 12,216,728), and the three halts above | d686cf3 and b1b487a |
| b1b487a | One stale read (20,381,902) | c93c08d removed the [exception for halts](read-barrier.md) from the rule and from the simulator's check |
| c93c08d | One halt (30,662,337) | A limit in the fault model. See below |

In the last, four of five validators, with 93% of the stake, executed a block, and at least three precommitted it. The fifth adopted their lock during its recovery (C20),
without the batches. All four were then restored from a backup, and learned the lock back from it. No design can make progress after that.

## What the sweeps did not run

A review found that none of those seeds ran the shipped settings: 80% had early proposals, and all others a standing swap and an executor bug,
because two choices shared the modulus 5. None ran rule version 2, and coverage did not require a state installation.

| Problem | Options | Chosen |
|---|---|---|
| Correlated settings | Other moduli keep old seeds' scenarios, but any protocol change alters their schedules anyway | Draw them. 65% of the seeds run the defaults with relays and collectors, and a test requires a majority |
| Progress after a mass restore | Exempting every such run would hide other halts | Exempt a halt only if the restore destroyed every copy of a batch of the highest locked block. With only that change on d329190, seed 30,662,337 passes and counts `LockedBlockDestroyed` |
| Few state installations | A longer lag is not enough, because block sync often finishes first | Peers prune blocks in 6% of the seeds, which also stop one node for 12 s. The scripted test now requires an installation in all 40 schedules |

Pruning found a defect at once, in 3 of 4,300 seeds (simulated). A node returned after most of its peers had rotated their keys. Both triggers of a
state sync needed a third of the stake under the old keys, and block sync could not reach the rotations, so the node stayed behind for ever. Counting
every peer's claim at once would let one liar start a sync at each height. Any peer now starts one, but only if the node still lacks the block 5 s later (C25).

## A simulated state sync that missed the only peer

Seed 40,020,502, on 1aac5fd, left a removed validator at height 2. The cause was in the simulator. Every other key in that node's membership had been rotated,
so its only peer was its seed address. The replica correctly started 16 state syncs. The model drew each source from all 6 nodes, connected or not, and missed
that peer every time, which has a probability of 5%. The real node asks every connected peer (Y6).

After the heal, the model now does too. Before it, attempts still fail at random, which exercises the retry. No check or timeout changed. On 1aac5fd with only
this change, the trace is identical until the first sync's result at 42.6 s, and the seed passes at 43 s (simulated).
`state_sync_after_the_heal_finds_the_only_connected_peer` fails without the change. Seeds 40,020,000 to 40,020,999 pass with it (one run).

## The sweep of 82b1597

231,600 new seeds pass, 29 of them with 320 validators. Those take up to 18 minutes and 6 GB each. Two further ranges of 6,000 were stopped without a result.
An earlier sweep of about 140,000 on 1aac5fd failed twice: the seed above, and 40,092,996, in which a slow signer released a precommit for a block that had
already lost (fixed in 7d1fdd7).

## Seed 107,202,846: the check of C8 omitted the extension

On e006388e a validator prevoted a block that was 10.7 s old, after an execution of 4.8 s. C8 permits `clock_tolerance_ms` plus the time since the proposal's arrival,
up to the extension (C15). The product follows that rule, and the checker lacked the second term.

The checker now adds it, from its own record of when it delivered the proposal to that process. It does so only after that process has left a failed round, and up to C15's limit.
It does not model the extension's level. The seed passes, with one such prevote.
`extension_covers_only_the_time_since_the_arrival_of_a_proposal` scripts the case. It fails if the product grants the whole extension regardless of the arrival (1 run).

## The sweep of cb42581d

Of 200,799 new seeds (201 ranges of 999 from 420,000,001, none with 320 validators), 8 failed, all in the progress check. None violates safety.
An earlier build of the simulator fails all 8 at the same simulated time, with the same message. No check was changed.

| Seeds | Bug | Evidence in the trace (simulated) |
|---|---|---|
| 420,036,154 | [1165](bugs/1165-blocks-only-at-standby-halt-the-chain.md) | Only the standby of a validator with 62% of the stake, and a Byzantine twin, commit height 11. At the heal the twin stops, and the signer, at height 12, returns to the primary, at height 10 |
| 420,005,002, 420,005,934, 420,020,634, 420,024,906, 420,117,784 and 420,177,513 | [978](bugs/978-slow-validator-never-votes-in-a-flood.md) | A Byzantine validator floods its lane, and the node's executor permanently needs 4.8 s for a block (1.5 s in 420,117,784). After the heal the node has the batches of every block, and fetches each final block |
| 420,190,252 | [1183](bugs/1183-limited-link-blocks-recovery.md) | One of 31 validators has a permanent link limit of 100 kB/s, and restarts. It then fetches 5 blocks per second, which is the chain's rate. After 90 s it is 5 heights behind, is still `syncing` with a recovering signer, and answers no client. The other 30 are live. The cause is not confirmed |
