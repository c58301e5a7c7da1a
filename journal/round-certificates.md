# Certificates instead of claims

## Problem

Rounds and recovery acted on unsigned claims. Each way to lie needed its own bound: a minimum round of 25 ms, a reset on
reconnection, a cap of four rounds, and two exceptions for reported disputes. `Replica` had 26 fields and 135 methods in 14 files.

## The move

The mempool, execution, block sync and evidence left `Replica` first, with the simulator's event digest unchanged on 400 seeds.
Voting and recovery were then rewritten around the signer. Components return findings, and the router passes them on.

## Options

These were decided by argument, then simulated. Sizes are calculated for 320 validators.

| Question | Chosen | Rejected |
|---|---|---|
| Who sends a round certificate (25 KB)? | A node that is behind asks one claimant every 0.1 s | Everyone broadcasts on entering a round: 2.5 GB per failed round. In each recovery answer: as much per round of a new network |
| A certificate of the current round arrives | Its signatures are counted, and the usual wait applies | Entering at once. The two largest implementations are a supermajority but no quorum, so one relay could end every round before the precommits that Q2 needs |
| A prevote quorum of a later round arrives | It becomes the valid block only | Jumping to its round: a second way into a round, for which the node could not serve a certificate |
| A timeout | Counts as `nil` until its signer votes, and promises nothing | A promise not to vote, which would need a record that a restarted validator lacks |
| Who needs the dispute certificate? | Proposers, from their own tally, disk or a peer | Attaching it to the proposal. A block with a current time needs no justification |
| The disputed block's batches are missing | The proposer builds a fresh block | Proposing it anyway. Prevotes do not wait for a sync, so a stored dispute could outlive its batches and halt the chain for good |

## Consequences of a new time in every round

- Results no longer carry over, so a slow cross-check would never catch up. A round that lacks only Q3 now lengthens the timeout, and so
  does a validator's own prevote at a deadline.
- The halt report used each validator's latest prevote, which would now mix two block hashes. It shows one round instead.

## Double proposals

Sending a proposal only when a vote names another block does not cover the reported case, in which all votes are `nil`. So a
validator sends every proposal that its prevote did not carry. A late proposer then costs as many messages as one vote phase. Blocks
that arrive after their height needed one more change: the node remembers each reached slot's proposer, so that it can keep them.
