# Lanes

## Problem

A leader that sends a 2.6 MB block (15,000 transfers) to 319 peers in one second needs 6.7 Gbit/s (computed), and puts
every signature check between the proposal and the vote. A halt's backlog would also sit unverified on entry nodes.

## Options

| Option | Verdict |
|---|---|
| Leader broadcast | Bandwidth above |
| Leader broadcast with erasure coding | Fixes bandwidth, but leaves verification on the critical path and the backlog undistributed |
| Availability certificates per batch | One more round trip and a quadratic number of signatures per batch |
| **Hash-chained lanes, unsigned tip reports to the proposer** | Chosen. A proposal's size follows the validator count |
| The proposer cuts whatever it holds, without reports | Saves one one-way delay, but a lane owner that sends only to the proposer makes everyone fetch from it in every round |

## Changes from the first draft

- **No epochs.** The draft had an owner start a new epoch after losing its lane. Byzantine forks need handling anyway,
  and the same code covers a lost disk: the finalized tip settles the fork, and the owner seals its orphans again.
- **Batches are signed.** With only the connection as proof of origin, a proposer could invent a batch in an honest lane,
  finalize it, and orphan that lane's whole backlog.
- **Missing batches are fetched newest first.** Ascending ranges resend the same known prefix for ever across a deep fork.
  Descending, each reply is named by a hash that the requester already holds.
- **Reports carry 8 bytes of the hash, once the reporter has seen the lane fork.** Sequence numbers alone let an owner give every validator its own fork and have it
  count as widely held. Full hashes would more than double a report, to 13 KB at 320 lanes.
- **The batch log is synced on demand,** once per block and in parallel with execution, not once per batch.

`scaling.md` has the measurements of the sealing interval and of forwarding.
