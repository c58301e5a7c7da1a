# Overlapping heights

**State: built once, not in the product, and its code is lost.** The history between c2c08686 and e67154ce was squashed, and with it the prototype, called "the branch" below,
and its `spec/overlap.md`. The commit ids in this file no longer resolve. This file is all that remains.
It gains about 30 ms at 16 and 40 validators, and 12 to 24 ms at 320 (simulated). That misses 0.20 s at 320, and some failures cost more than before.

## The problem

On 320 validators in four regions, p99 from submission to receipt is 0.285 s (measured). A transfer waits 92 ms for a proposal and 59 ms for finality. Blocks are
about 80 ms apart at any shorter interval, because each height's execution and prevotes wait for its parent's finality.

## The design

```text
height h       propose   prevote     precommit
height h + 1             propose     prevote     precommit
height h + 2                         propose     prevote     precommit
```

- A proposer builds on its own result of an unfinalized parent, at most two heights above its current one. Proposers still rotate at every height.
- Every validator executes those blocks at once, on the executors' stacks (X16). The node checks each on top of its parent's prepared update.
- A validator that is **locked** in round 0 prevotes the child of its lock. A record with a lock already closes that round, so one sync covers the precommit and that prevote.
- **Precommits stay serial.** A validator precommits only once the parent is final and durable. So a cycle is one one-way delay plus a commit: about 35 ms.
- Only round 0 overlaps. A failed round or a block with operations drains the pipeline. With one-second blocks the same code runs, and the child is simply not due yet.
- Even and odd heights have different collectors. A block of a later round gives the next two turns to other validators, because their owners may have used them on the block that lost.

### Safety

| Property | Argument |
|---|---|
| S1, S3 | Their proofs concern one height, and use one choice per slot and the locks. An early prevote is the only prevote of its slot, and no lock precedes round 0 |
| A certificate proves its ancestors final | G2 and G6 are unchanged: each honest precommit follows the parent's verified certificate |
| S2 | Every vote carries its own block's result, computed from the result that the header names for the parent. That parent is final before the precommit |
| P4 | An early prevote needs a lock on the parent's result. A wrong result has no prevote quorum, so nothing above it gets an honest vote |
| P5 | A slot takes one proposal of a key, whatever its parent. Evidence is unchanged |
| Reads, swaps | L2 concerns precommits. A dispute is decided in later rounds, which do not overlap |
| A lost record | See below. It is the only argument that changes |

G9 assumed that a signer's lock at a height implies a responder at that height. Now a prevote quorum of `h + 1` can come from signers that are all at `h`, so the lost
process may be locked one height above every responder. Those responders are then locked at `h`, and their statements already say so. So:

1. If a responder is locked at `h`, a signer with an incomplete record abstains at `h + 1` too. It closes round 0 two heights beyond its last abstention.
2. A rejoin ends the abstention for one height only (`rejoined_height`), and needs all validators above round 0.
3. It gives no read bound until it has passed that height.

### The model check

`testing/model-check/tests/signers.rs` now runs the production signer over two heights with votes, and three more with proposals. It also asserts that a finalized block's parent is finalized.
Measured at 986ea085, whose signer differs from the branch's head only at height 1:

| Model | States | Outcome |
|---|--:|---|
| Competing parents, and a child of each | 366,680 | safe |
| A lock that is lost above every peer | 434,636 | safe |
| The same, with a rejoin at the lower height | 4,224,429 | safe, in 170 s |
| A restart or loss after an early signature, 10 models | 52,011 to 251,727 each | no equivocation |

The first three have one value per round. With both values in each round, they had not ended after 15 CPU minutes and 4 GB. No model of two heights has two losses.

| Seeded defect (`testing/defects/signer-*`) | The model finds |
|---|---|
| `votes-above-a-locked-peer`, `rejoins-in-the-first-round` | a fork |
| `early-round-stays-open`, `early-choice-forgotten`, `lookahead-stays-open` | a double signature |
| `rejoin-covers-the-next-height` | a fork |

## Options

From `benchmarks/models/overlapping_heights.py` (e3c78b65), a timing model without CPU queues or failures. All are **simulated**, in ms, for the worst region.
It predicted 34 ms for the chosen design, and the simulator then gave 30 to 32.

| Design | Cycle | p50 | p99 |
|---|--:|--:|--:|
| Serial heights, with an early proposal on the lock | 73 | 187 | 242 |
| The same, executing that proposal on its pending parent | 68 | 180 | 237 |
| The same, proposing without waiting for the lock | 62 | 201 | 249 |
| Early prevotes, proposals one height ahead | 49 | 165 | 219 |
| **Early prevotes, two heights ahead** | **37** | **169** | **208** |
| The same, prevoting without a lock on the parent | 37 | 168 | 207 |
| The same, with terms of 16 heights | 35 | 172 | 209 |
| Early prevotes, three heights ahead | 34 | 192 | 232 |
| Early precommits too, rotating proposers | 29 | 153 | 198 |
| Early precommits too, terms of 16 heights, 25 ms; 20 ms | 25; 21 | 156; 155 | 195; 191 |

- **The serial cycle cannot be tuned further:** 5 ms from early execution. Its proposal already waits for the lock, and an earlier one only queues.
- **Terms were the wrong guess.** A handover costs a one-way delay, but so does a phase of votes, and the two run side by side.
- **A deeper pipeline is worse.** If proposals outrun the precommits, each extra height is one more cycle in a queue.
- **Early precommits** gain 10 to 17 ms more, and were not built. They need a stack of locks with their certificates in the record, abstentions over the whole stack, tallies for
  several heights, and new read bounds. Above all, they need 40 to 50 heights of votes per second, and the collectors of 320 validators already limit 20 (below).
- **Certifying only the newest ready block** would keep the vote rate constant. But blocks without their own certificate break receipts' proofs, catch-up and fork detection. Not built.

## Results

**Simulated** with `examples/latency`: 5,000 transfers/s, 30 µs per message, one seed. p50 and p99 in ms, with the block interval in brackets. "Before" is 7a28cf6a.

| Change | 16 validators | 40 validators | 320 validators | 320, at 10 µs per message |
|---|---|---|---|---|
| Before | 151, 206 (50) | 159, 224 (50) | 184, 251 (50) | 171, 229 (50) |
| Overlap (e3c78b65) | 132, 175 (35) | 152, 200 (35) | **263, 329** (40) | |
| Collectors by parity, and copies to the right proposer (fa4def07) | | | 171, 239 (50) | 157, 205 (35) |
| The branch's head (0678df8e) | 132, 176 (35); 133, 181 (50) | 145, 192 (35); 143, 195 (50) | | |

With one-second blocks and 16 validators, p99 is 1,119 ms before and 1,118 after.

**Overlap alone made 320 validators slower.** The cost model charges a collector about 80 µs per vote, so 50 ms per height. Heights then took about 60 ms, and each block
queued through three of them. Two sets of collectors halve that load. The two runs of 320 also differ in their interval, so that change's own gain is not isolated. The model
charges each vote a single verification, although the replica verifies them in batches. Only real machines can say which of the last two columns is nearer.
**An interval below what the votes can sustain is worse than no overlap.**

The worst 5 s window's p99 for 40 validators, of which five fail and return. An isolation affects ten. The slow links have 70 ms blocks, 1,000 transfers/s, 75 µs per message and two seeds.

| | Crash | Pause | Isolation | Slow links |
|---|--:|--:|--:|--:|
| Before (50) | 278 | 291 | 340 | 379, 365 |
| Overlap (fa4def07) | | | | 529, 506 |
| With rescheduled turns (83672912) | | | | 488, 515 |
| With fetches for pending blocks (40) | 285 | **322** | **378** | **493, 483** |

So a crash costs about the same, and the other failures cost more. The first guess for the slow links was that honest proposers lose their turns on an abandoned parent. The
trace has no such round, and rescheduling gained nothing measurable there. It stays because a faulty proposer could otherwise get two honest ones penalized. The traced tail is at the links' return:
three blocks in flight each lack batches, and each waits for its own fetch.

**Real processes (measured, once):** four validators with 25 ms blocks, on three cores of a loaded machine, settled 15,000 transfers with every receipt and root checked. The node with
three executors executed and committed each of 1,571 blocks once on each. That shows that the path works, and says nothing about latency.

**Sweeps** at the branch's head: 1,000 seeds with 50 ms blocks pass, with 87,000 early prevotes. Of the default seeds, 0 to 1,499 and 500 extended ones ran, and seed 548 fails.
A further range was cut short after seed 3241 failed. Both are failures of liveness, and no seed has violated safety.

## What failed

- The first signer forgot an early prevote that was its only signature at a height, and later took it for a foreign vote. Four of 1,500 seeds with 50 ms blocks found that (986ea085).
  The model check does not show votes to a signer, and the default seeds rarely overlap.
- The replica had its own copy of the rejoin slot, so it never asked for the second rejoin, and the chain halted (4dfc3c2f). Both now use one function.
- Closing two heights ahead cost every new network one more failed round. Height 1 now has a lookahead of one (0678df8e).

## The branch

| Commit | Content |
|---|---|
| e3c78b65 | Signer, model check, replica, simulator and the timing model |
| 4dfc3c2f, 7314ef39 | The rejoin slot, and `qledger-simulator --block-interval-ms` |
| 82e650c9 | The node: stacked updates and witnesses (`crates/storage/state/src/parent.rs`), the worker's stack, and a minimum interval of 25 ms |
| fa4def07 | Collectors by parity, and tests of pending parents on the vectors of version 4 |
| 54b6156c | The specification and the seeded defects |
| 986ea085, 83672912, 0678df8e | The fixes above |

## What remains, in order

1. **Seeds 548 and 3241** of the default sweep fail: the chain advances, but one transaction gets no result. Both pass at 7a28cf6a, and neither cause is known. Neither was run on the merged main without this branch.
   In 548 links are cut, and the guess is that the lane's head travels only with vote requests (R12), which the proposers do not need there. 3241 has partitions, membership changes and clock steps.
2. Run the whole suite, clippy on the node and storage crates, `mypy` and `testing/fuzz`. Only the tests of the signer, the replica's protocol, partial executors and parts of the simulator have run. No system test or chaos scenario has.
   Expect tests of the proposer after a failed round (C5), and of the rounds that a restart closes, to need changes. Run `check_defects.py`, because the pinned seeds have new histories.
3. Shrink `a_rejoin_does_not_end_the_abstention_at_the_next_height` for CI, and add a model with two losses.
4. Sweep 200,000 seeds. Give some of the default ones a short interval, and include networks with collectors. Add seeded defects of the replica's rules (OV2, OV4, OV7).
5. Measure a swap's recovery and a backlog with short blocks. Neither was timed. The first block after a dispute is unchanged, but the two proposers above a wrong root may lose their rounds.
6. Remove the failures' extra cost: fetch for all pending blocks at once and from their own proposers, relay early proposals through the collectors (R4), and resume the pipeline on a block of a later round.
7. Cut the collectors' load, which limits 320 validators: one message for a precommit and the next early prevote, subscriptions for several heights, and fewer announcements (now eight per height).
8. Measure on separate machines against the serial cycle, and choose the interval there. Stage reports of a pending block appear only when its height starts, so traces need their own times first.
9. Review the constants that count heights, because blocks come twice as fast: penalties (C5), the two served blocks (C30), the lag of three (R8) and the eight healthy heights (SW8). Storage per day doubles too.
10. Only if 0.20 s is still missed, and the collectors have capacity left: early precommits. They reuse all of this branch.
