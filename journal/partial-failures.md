# Partial network failures

**Problem.** A validator sent only its own votes. With one of four validators stopped and one link cut, the chain finalized at most three blocks in 40 s, although the three others were connected
([bug 1132](bugs/1132-failed-link-halts-minimal-quorum.md), measured). The simulator had missed it, because all its network faults ended at the heal time.

**Goal.** Any quorum that working links connect must finalize. A session needs both directions of its link, so a one-way cut is a failed link that its ends may not notice for a while.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Why not |
|---|---|
| Relay the prevote quorum to peers that time out | On a path, nobody holds a quorum. Timeouts, proposals and batches would each need another rule |
| Every validator floods each new message | 320 copies of each of 640 votes per node and round |
| Tunnel sessions through a common peer | It would also serve recovery and reads. But it needs a path search that resists lying relays, and the simulator does not run the mesh |
| Poll peers with an inventory of the held votes | Each hop of each phase waits for a poll |
| **Request the messages of unreachable signers, and keep the peer that delivers** (R9 to R12) | Chosen |

Votes and timeouts are signed, so a relay can only withhold them. A route is learned only from a new valid message, so there are no advertisements to falsify, and no loops.
Proposals and certificates already had subscriptions (R4), and batches could be fetched from any peer (C30), so a route is only another peer for those rules.

Details that the design needed:

- A validator signed a timeout at once if the proposer was disconnected. On a path that ends most rounds, so a routed proposer counts as connected.
- Requests name a slot. With a standing subscription, a relay that is one height ahead would overflow the requester's 8 deferred messages.
- A relay has no limit on its requesters, because Byzantine ones would fill it. They share a rate equally instead.
- A validator with a route does not send its votes to everyone. One Byzantine validator could then disable the collectors for all.

## Results

Simulated, with 1 s blocks, equal stakes, and the random cuts of `testing/simulator/src/link_cuts.rs`. The time is from the cuts until the connected quorum has five more blocks, so about 5 s is no loss.
With under 16 validators it includes the transfers that were accepted meanwhile.

| Validators | Seeds | Median | Longest |
|--:|--:|--:|--:|
| 4 | 24 | 5 s | 18 s |
| 10 | 24 | 5.5 s | 44.5 s |
| 100 | 4 | 6 s | 8 s |
| 320 | 3 | 6 s | 7.5 s |

The slowest seed with 320 validators had 60% of the directions cut, and passed on about 2,400 votes per second and validator.
A network with working links sends no vote request. On real processes, the test of bug 1132 finalizes its 20 blocks over the common peer (measured).

**A wrong guess: votes suffice.** The first version passed on only votes and timeouts. Blocks then kept their interval, but a transfer waited until its lane's owner or a neighbor of it proposed,
and those could be under a penalty (C5). Of 12 seeds with 10 validators, two took 39.5 and 45 s. With the lanes' heads in the answer to a request, one of 24 took over 10 s.

**A wrong guess: old timeouts are useless.** A validator with a slow executor signed only timeouts, which reached the others just after they had left the round. So they had no route to it,
took it for absent, and never extended a round (C15). The chain halted in seed 100,003,652. A relay now also passes on the previous round's timeouts.

## What remains

- That one seed: a validator that no quorum needs, and that has few neighbors, follows by fetching blocks. It sends no votes, so nobody has a route to it, and its transfers wait for a neighbor's turn. The same happens if no height stalls, so that nobody searches ([bug 1452](bugs/1452-transfers-wait-for-a-neighbors-turn.md)).
- A restarted validator needs direct statements ([bug 1450](bugs/1450-restart-needs-direct-links.md)), and a validator that reaches no supermajority refuses linearizable reads (L6).
- With collectors that receive no quorum, about one height in 17 waits for the fallback of R6 (by reading).

## The other stalls

| Bug | Cause | Fix |
|---|---|---|
| [979](bugs/979-withheld-lane-keeps-a-validator-from-voting.md) | Finalized batches were not served | Serve those of two blocks |
| [1387](bugs/1387-returning-region-delays-a-block.md) | A state sync forgot the validator's return | Announce one after it |
| [1386](bugs/1386-byzantine-collectors-fail-rounds.md) | A fetch for a withheld certificate counted as lag | Count only unexecuted blocks |
| [1058](bugs/1058-many-observers-of-one-relay.md) | One relayed query per observer | One for the hash of all nonces |
| [1146](bugs/1146-slow-uplink-stalls-large-batch.md) | 16 uploads shared a slow link | A window that only a timeout closes |

## Sweeps

Two sweeps during the work, of 2,500 and 3,000 extended seeds, had seven failures:

| Seeds | Cause | Result |
|--:|---|---|
| 3 | A restart, a rotation or a removal took effect after the cuts. Two of them are bug 1450 | The cuts wait for a standby's restart, and are omitted while an action is staged |
| 2 | An upgrade without warm cross-checks was never ready, because the simulator did not report its idle programs as a node does | It reports them |
| 1 | A clock that was an hour behind | [Bug 1451](bugs/1451-slow-clock-drops-unexpired-batches.md), fixed |
| 1 | A transfer was in a block without a result, after the chain's time had stepped an hour ahead shortly after an upgrade. It had probably expired, which the simulator's clients do not expect | Not traced further. Seed 100,000,758 has another schedule now |

A further sweep of 9,000 seeds found the slow validator above, and bug 1452. The final one ran seeds 0 to 4,499 and 100,000,000 to 100,004,499, and two failed:

| Seed | Failure |
|--:|---|
| 100,003,789 | Bug 1452: one validator proposes 90 blocks, and has no route to the owner of a pending transfer's lane |
| 2,406 | It has no link cuts. The addition of a validator stays staged, because the joiner never signs its readiness, while one implementation stays faulty. Not traced further |
