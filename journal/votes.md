# Making a block's votes cheap

At 63c837c each of 320 validators sent and received 1,280 votes per block and verified 640 singly on the replica thread. The new signer then
verified each certificate again. Every latency below is **simulated** (`examples/latency`, four regions, 75 µs per message on one core, one
seed), unless it is marked otherwise. None of these options was measured alone on separate machines.

## Verification

A vote for the proposed block waits unverified until its phase could have a supermajority, and the signer shares a cache of valid vote
signatures. Queued peer messages share one step. Verification stayed on the replica thread: one batch of about 215 signatures should take 1 ms
(extrapolated from `performance.md`), and a pool would get small batches, which cost more per signature. The gain was not measured alone.

## Collectors and early proposals

15,000 transfers/s with 100 ms blocks:

| Validators | Votes | Early proposals | p50, p99 | Control messages received per node and second |
|---|---|---|---|---|
| 320 | To everyone (`max_direct_voters = 2048`) | No | 397, 616 ms | 3,498 |
| 320 | 11 collectors | No | 261, 491 ms | 338 |
| 128 | 7 collectors | No | 198, 287 ms | 330 |
| 128 | 7 collectors | Yes | 191, 264 ms | 352 |
| 320, later code | 11 collectors | No | 258, 456 ms | 386 |
| 320, later code | 11 collectors | Yes | 270, 553 ms | 433 |

Early proposals were expected to save 50 ms at 320 validators. They gave 44 instead of 36 blocks and a worse p99, so `early_proposals` is off. The cause was not
isolated; the collectors' one message core may saturate. Two pairs of runs with 64 real validators on one overloaded machine (250 ms blocks, 200 transfers/s) decided
nothing: p99 was 7.1 and 0.31 s with collectors, and 2.6 and 2.8 s without (measured).

At 20 validators with one-second blocks, three collectors *cost* 55 ms, because some regions have none. Hence the threshold of 32, which is a guess.

Subscriptions rank collectors by when their certificates arrive, not by round trip, because that also shows a slow machine. They are per height
and not a flag on the vote, so a validator that is still executing gets the certificates too. Collectors relay the proposal; the cut is not sent as a
difference, since few lanes are now active.

A wrong guess: a certificate that arrived after the decision counted as an answer without any check. The simulator passed, but on real
processes a forging collector stayed in use and the median block interval was 624 ms instead of 200 (measured, 12 validators). With its value
compared, one block took 600 ms and the median was 211 (measured).

The simulator found two defects in early proposals. A restarted proposer asked for a second one, which the signer refused. And a proposer
kept its obsolete proposal as that of the slot although the finalized parent had scheduled another proposer.

## Slow proposers

20 validators, one-second blocks, votes to everyone, p99 over 20 s:

| Fault | Before | After | By |
|---|---|---|---|
| One paused | 1,533 ms | 1,351 ms | A timeout once the proposal is overdue |
| A region paused | 2,313 ms | 1,421 ms | The same |
| One link at half of the load | 2,016 ms | 1,354 ms | The next proposer follows a stale cut at once |

A timeout is better than an earlier `nil`: it ends the round in one phase, and its signer may still vote, so a wrong estimate is cheap. The slow link
had two more causes. Entry nodes blamed healthy lanes for the stale cut, and the proposer cut its own batches while they were still in its send queue, which held
the block for 420 ms. Penalties (C5) are unchanged, so stored blocks replay. At 320 validators the first ones expire before the next turn, so they do little.

## Not done

- The read barrier still sends up to 1,600 queries per second while reads without `min_height` arrive. A barrier needs about 220 answers, so fewer would
  miss 0.3 s (computed). Signed answers that a collector aggregates would remove this, but need a new signer operation.
- Heartbeats are unchanged: about one per idle connection and second, now as many as all consensus messages.
- The mesh was not compared with quinn.

## Deleting early proposals

They gained nothing on real machines ([scaling.md](scaling.md)), caused three simulated halts, and needed an exception in the signer (G7), in peers'
claims and in the check of a proposal. Keeping them behind their switch meant that every later change had to preserve those exceptions, so they are
deleted. 794a9cd is the last commit that has them, and release d329190 has them with their simulator coverage.
