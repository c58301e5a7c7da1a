# Leads about consensus and faulty validators

Model testers listed these from reading 04284e4. Each was compared with the current code. Only the rows with a bug number or a scenario have a test.

| Lead | Result |
|---|---|
| A halt's backlog of 60,000 batches was not final after 120 s, in 1 of 6 runs | Not reproduced, and no log was kept. A cut had no limit in batches then, so voters had to fetch about 30,000 per lane in one round. Bug 402 limits that, and reduces it after each failed block |
| An idle or paused primary confirms stale reads without a time limit | Bug 401. Each answer is confirmed by the signer |
| A standby at another address serves no blocks | Bug 806. Peers also try the session's source address (N25) |
| A restart waits for an absent validator with `min_implementations` 2 | Bug 419. It needs a `rejoin`, because a restored snapshot looks the same |
| A deferred early proposal is lost without a comparison | Bug 415 |
| A rotation to a new signer directory abstains | Bug 406 lets that node complete its record as an observer first. Without that step it cannot differ from a lost disk |
| A slow cross-check that Q3 needs never finishes a large block | Bug 802 |
| A rotation or removal drops the lane's backlog | Bugs 420 and 857 |
| A second double proposal after `unjail` is not recorded | Refuted by a model tester on 04284e4, in 1 run: all four nodes recorded three of three offences |
| A removal across `max_direct_voters` halts the chain | Refuted by a model tester on 04284e4, in 1 run with 7 validators: 6,000 of 6,000 transfers settled |
| Double proposals with collectors | The `collectors` and `relayed` cases of `split-equivocation` |
| The sweep of stale lanes clears a recent backlog, because blocks ignore their interval | Bug 421 |
| A sustained backlog across that sweep | By reading: a holder fetches the lane again, and the owner takes its batches as intake. Only a lane whose owner is down, and whose oldest batch has waited a whole window, needs resends |
| A few small validators halt the chain with a false refusal after disk damage | Bug 408 removes the false refusal at any validator |
| An owner's evictions discard a block's partly fetched branch | Bug 831 |
| Another's lane uses a correct peer's work budget | Bug 865 |
| Detached batches make a start quadratic | Bug 832 |
| The block of bug 413 is slow in replays, streams and the uploader | Bug 413. All readers share the fixed code |
| A relay strips a proposal's justification | Bug 864 |
| A validator drops an observer's forwards | Bugs 866 and 890. One that accepts and then drops a forward still costs a resend |
| An executor outlives its node, or leaves zombies | Bug 705 |
