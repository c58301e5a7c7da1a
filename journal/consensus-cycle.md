# A shorter cycle, and cheap failed rounds

With 100 ms blocks on 16 machines in four regions, blocks were 115 ms apart (p99 153), although finality took 78 ms from the proposal's arrival
(measured). The rest was serial: the next proposer's commit, its signature, and the proposal's flight. A dead proposer cost at least 167 ms and a
round change, at each of its turns.

Every figure below is **simulated** unless it is marked otherwise (`examples/latency`, 70 ms blocks, one seed, a model of 75 µs per message).

## The cycle

p50 and p99 in ms, at 5,000 transfers/s:

| Change | 16 validators | 64 validators |
|---|---|---|
| Before, with 100 ms blocks | 167, 234 | |
| Before | 163, 227 | 180, 255 |
| Announcements (below) | 163, 228 | 180, 253 |
| Early proposals | 153, 209 | 171, 239 |
| Early proposals with 100 ms blocks | 167, 234 | |
| Early proposals with 50 ms blocks | 153, 207 | 170, 241 |

This explains why the first early proposals ([votes.md](votes.md)) gained so little: they were tried with 100 ms blocks, where the interval, and not
the cycle, sets the pace. The new ones need no field in the signing record, because it can close round 0 of the next height already.

At 320 validators the model's one message core saturates, and p99 rose from 446 to 533 ms, or 462 ms with 16 collectors. Real machines gave 320 ms
before these changes (measured, 100 ms blocks), so that model is too pessimistic there. With 30 µs per message, p99 at 320 is 246 ms, and the worst window through a region's loss 327 ms.

On the 16 machines, with 70 ms blocks, the median time between blocks fell to 79 ms, and a quiet window's p99 is 270 to 320 ms (measured, with other changes).
That is no better than the quiet windows before. Those machines had every validator of the two smallest implementations in one edge region, so Q2 put that
region into every quorum. With that layout and 50 ms blocks, early proposals take the simulated p99 only from 244 to 239 ms, against 223 to 206 ms with the
implementations spread. Spread over the real machines, they gave 253 to 276 ms instead of 264 to 304 (measured, one run each).

**A loser: proposing half-way to the parent's expected finality,** on the own prevote instead of the lock (06fac5c). The guess was that the lock's time varies
too much between regions. p99 went from 206 to 208 ms at 16 validators and stayed 224 at 40, and fell by at most 3 ms with noisier executors or in the layout above.

**Not built: executing the early proposal before its parent is final.** It would remove 8 to 15 ms from each cycle (measured stage times). But an executor
has one pending result, so it would have to commit a locked value. If another value won, every locked validator would import the state again, and 7% of
the stake doing so halts finality.

## Failed rounds

The worst 5 s window's p99 in ms, for 40 validators, of which five fail for 6 s and return. An isolation affects ten.

| Step | Crash | Pause | Isolation | Delay | Link | Disk | CPU |
|---|--:|--:|--:|--:|--:|--:|--:|
| Before | | 616 | 717 | | | | |
| Announcements, an overdue floor of 83 ms, and the new schedule | | 880 | 361 | | | | |
| Early proposals | 871 | 884 | 460 | 656 | 1,600 | 373 | 422 |
| Timeouts count despite a late precommit; a floor of 100 ms | 534 | 656 | 464 | 638 | 905 | 379 | 488 |
| 16 collectors instead of 4 | 459 | 627 | 404 | 586 | 767 | 327 | 416 |
| 13 collectors, and the new [dissemination](dissemination.md) | 347 | 350 | 322 | 321 | 385 | 319 | 304 |

- **Announcements** replace a guess about why a proposer is slow. One rule covers a dead, paused, distant, lagging or just reconnected validator, and a
  skipped round costs about 50 ms. Each node receives about five more messages per block.
- **A wrong guess:** that an earlier timeout is always cheap. When a proposal was just late, some nodes saw a supermajority of timeouts and left the round.
  Others received the same validators' precommits first, stopped counting their timeouts, and waited 500 ms.
- **Another:** that an early proposal need not count as a claim of any height. With collectors, a node that was two blocks behind then heard of none
  until its status repeated after 1.5 s.
- **Timeouts signed ahead of their slot** would make a skipped round free. They were rejected on paper: a round certificate could then exist for a height
  that no peer has entered, and a signer that lost its record closes only round 0 there (G9).
- **Penalties** now last four turns of an average validator. The draw is repeated instead of made over the remaining stake, since otherwise each penalty
  changed all coming proposers, and their announcements were useless. Their gain was not isolated.

**Collectors at every size** gave the same latency at 4 and 16 validators if all of them collect (204 against 207 ms, 207 against 208), but 83% and 24%
more control messages. With five collectors on the 16 machines and 50 ms blocks, p99 was 286 to 325 ms, against 264 to 304 with direct votes
(measured, one run each). So `max_direct_voters` stays.
