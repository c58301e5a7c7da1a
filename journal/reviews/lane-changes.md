# Second review of the protocol changes

A model-written review of the changes since `6e1817d` in `mempool`, `replica`, `consensus`, `registry`, `quorum`, `types`, the simulator and
`spec/consensus.md`, including the wait for a disputed block after a restart (C18). Figures are calculated unless labelled.

## Findings

| Finding | Action |
|---|---|
| **A flood could censor every client.** An owner whose lane had under half of its headroom forwarded all local transactions. Ten of 320 validators can forward more than a lane's rate to every honest lane. Only their own lanes then pass the sender's test, so they would receive every local transaction and every resend, up to 157/s per pair, and could drop them. Before the quota, a node never forwarded its first 1,068/s | Fixed. Outside a halt the owner keeps up to three quarters of the lane rate, which restores the 1,068/s. `crates/protocol/replica/tests/protocol/forwarding.rs` fails without the fix |
| Under the same flood, what exceeds that rate goes only to Byzantine lanes, as far as their pair buckets allow | Recorded in `lanes.md` |
| A restarted sender's buckets are full, and stay full for a lane that uses exactly its rate. The owner may drop its forwards while that lane stays saturated | Recorded in `lanes.md`. It needs a flood or an entry node beyond its quota. A fix needs stored buckets or a refusal message |
| In a rolling upgrade, an old sender has no pair limit, and an old receiver drops forwards from 75% of `backlog_limit` while a new sender continues to 90% | Not changed. It needs an entry node beyond its quota or a backlog of 22.5 million, and clients resend |
| No test ran the sealing code with default quotas at 320 validators | Added: an entry node at 100,000/s uses over 97% of its forward quota, stays within it, and loses nothing |

Keeping the whole lane rate was rejected. With 2 or 3 validators the bandwidth limit exceeds the lane rate, so a lane without headroom would
keep every admitted transaction, never forward, and never recover its headroom under load.

## Checked without a finding

- No validity rule, hash or format changed. The reordered evidence checks change only which error is returned.
- A proposal for the current height never skips its signature check: it has no former keys to charge.
- The bucket arithmetic saturates or is bounded by the block limit.
- `may_fill_block` visits all lanes per event only while the backlog exceeds one block.
- The wait for a disputed block ends at the first query timer after the 1 s grace period, so within 1.5 s.
- The tables of `lanes.md` match the code. The moved tests keep their assertions, except that one now checks a lower bound on the fresh block's time.

Simulated with the fix: seeds 0 to 9,999 pass. No load was measured for this review.
