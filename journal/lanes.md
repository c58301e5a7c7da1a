# Lanes

This is the design of 63c837c, with its rule numbers. `dissemination.md` has what replaced its reports, forwarding and fetching.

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

## Rate quota (C31, C32)

Lanes had a backlog quota but no rate quota. One validator could fill every block, and 1,024 full blocks put 537 million ids of 24 bytes into
the replay window: 12.9 GB in every process. The fix could change no validity rule and no format. Figures are calculated unless labelled.

| Option | Verdict |
|---|---|
| A per-lane limit as a validity rule | The only option that also binds Byzantine proposers, but it splits a released network |
| Prevote `nil` on a block that exceeds a quota, as C8 does for time | Not built. Buckets differ between nodes after a restart, and that would then fail rounds. It would remove the proposal term below |
| A fixed count per lane and block | Full blocks follow each other at once, and a halt's backlog would drain at the quota's rate |
| Limit a lane only while others compete | An idle network still gets full blocks |
| Receivers refuse batches beyond the quota | Gaps are fetched newest first, so a refused parent could block an honest lane until C30 |
| Shares by stake | A lane's load follows its uplink and its forwards, which are equal for all. A small validator's lane would be too slow |
| A bucket of `backlog_limit` for every lane | Needs no change to forwarding, but grants 30 million ids instead of 2.8 million, again after each restart |
| Refill by block time | Equivalent in a halt, but the entry node needs a clock between blocks, and a proposer can shift block time by 10 s |
| **A bucket of 30 minutes per lane, on the monotonic clock, applied by proposers; a bucket per pair for forwards** | Chosen |

Charging a forward to its sender's lane would need the sender's name in the batch, which is a format change. So both ends keep a bucket for the
pair. A dropped forward is lost until the client resends, so each of the sender's limits is stricter than the receiver's.

Forwarding used to stop at half of `backlog_limit`. A 30-minute halt at 15,000/s through one of 320 nodes would then have put 13 million
transactions into a lane whose bucket holds 2.8 million. It now stops at 90%. A throttled lane can also keep the backlog full for ever, so a lane under half of its equal
share always takes forwards, and a proposer's test for a full block counts only transactions that have credit.

### Honest load

| Validators | Lane rate | Bucket | Sustained through one entry node |
|--:|--:|--:|--:|
| 4 | 125,000/s | 30,000,000 | 250,000/s |
| 16 | 31,250/s | 30,000,000 | 81,000/s |
| 64 | 7,812/s | 14,061,600 | 57,000/s |
| 320 | 1,562/s | 2,811,600 | 51,000/s |

Above that rate an entry node uses 30 s of forward credit and its own bucket, and then refuses with `backlog_full`. A halt's backlog of 27 million
through one node is accepted and drains in full blocks at 4, 16 and 320 validators (`crates/protocol/mempool/tests/rate_quota.rs`).

Measured once each, on 32 cores that ran other work at a load average of 60 to 90, with `qledger bench --shape one-entry`:

| Network | Offered | Result |
|---|---|---|
| 4 validators, defaults | 120,000/s for 15 s | All settled, p99 4.7 s on the saturated machine. Too short to reach a quota |
| 8 validators, 6,000/s allowed per entry node, `backlog_limit` 40,000 | 5,500/s for 80 s | All settled, p99 1.11 s, maximum 1.36 s |
| The same | 12,000/s for 40 s | All settled, p99 1.12 s, maximum 2.04 s. The load generator resent 5,500 and can fail over to other nodes |

### What a flood still achieves

Ids in a window of 1,024 one-second blocks, with equal stakes:

| Byzantine | Own lanes | Forwards | Own proposals | Replay window |
|---|--:|--:|--:|--:|
| 1 of 320 | 4.4M | 54.3M | 1.7M | **1.45 GB** |
| 1 of 320, `forward_transactions_per_second = 15000` | 4.4M | 16.6M | 1.7M | 0.54 GB |
| 9 of 320 | 40M | 489M | 15M | 12.9 GB, the block limit |
| A third of 320 | 468M | the rest | 178M | **12.9 GB, as before** |
| A third of 320, `network_transactions_per_second = 100000` | 282M together | | 178M | 11.0 GB once, then 6.7 GB |
| 1 of 4 | 158M | 136M | 134M | 10.3 GB |

A validator that forwards 50,000/s cannot be told from a busy entry node, so the bound is the load that one entry node must carry.
A proposer is bound only by the block limit, which gives it its share of the stake times 12.9 GB. Slower blocks lengthen the window and raise the first two terms.

- Once a flood has used up the honest lanes' headroom, only Byzantine lanes pass the sender's test, and their owners can drop what they receive. Each honest node
  still seals up to three quarters of the lane rate from its own clients (1,068/s at 320 validators, its bandwidth limit). The first version kept nothing, which
  let the flooders censor every client (`reviews/lane-changes.md`).
- Buckets are not stored. A restarted proposer grants a flooding lane one more bucket. A restarted owner whose bucket was empty accepts up to one bucket too much,
  which is delayed by up to 30 minutes and may expire. A restarted sender overestimates a saturated lane's headroom while that lane stays saturated, so its forwards to it may be dropped.
- A flooding validator can still occupy the shared part of the backlog, which leaves each other lane its equal share.

Simulated: one of four validators floods for 120 s, with quotas that allow it 9,520 transactions. The test passes with both limits. It gets 152,055 finalized
without the limit on cuts, and 15,203 without the receivers' limit on forwards. Seeds 0 to 19,999 pass, an eighth of them with small quotas.

## A forward's length (C27)

Simulator seeds 415831, 437999 and 488535 of commit 81efb9b each ended with a transaction that had no result. The first guess, a lost
forward or batch, was wrong: no validator had intake capacity. A receiver checked that its lane had unreserved capacity, but not that
the forward fitted into it. A flooder that had been removed, and was therefore an observer, forwarded 4,096 transactions to lanes with
a bucket of 400. That used the reserve for local clients, and each lane then repaid its debt for 90 s or more. With the default bucket,
2.8 million at 320 validators, one forward is under 1% of the reserve (calculated).

| Option | Verdict |
|---|---|
| Accept a prefix of the forward | The sender finds a forward only as a whole in one batch, and a refusal has no count |
| Only the sender limits the length | Does not bind a Byzantine sender |
| Only the receiver counts the length | An observer has no lane, so it would repeat an oversized forward indefinitely |
| **The receiver counts the length, and an observer sends at most a quarter of a bucket at once** | Chosen. The observer derives the bucket from its own settings, which must match the validators' |

Simulated, with small quotas, two flooders and membership changes: over 20 of 200 seeds failed before, and none after.

## Charging at admission, and abandoned branches (C31, C32)

A model-written review found three gaps. Only finalized batches were charged, so an owner that forked at every height had any amount stored.
Abandoned branches blocked a lane until a block took one, which reports could prevent for an hour. A restart refilled every bucket.

| Question | Chosen | Rejected |
|---|---|---|
| Where is the rate enforced? | At admission, with one bucket. Cuts need no credit any more. Gaps are now fetched oldest first, which removed the objection above | A second bucket for cuts: it bounds nothing more |
| What happens to a third branch? | The owner's branch evicts the others | Keep the first batch per sequence number: holders that saw different branches then veto each other's, and no block settles the fork. Refuse a third branch: a second disk loss, or a full abandoned branch, blocks the lane |
| Who switches the preferred branch? | Only the owner, by its connection or its announced head | The branch that grew last: a peer could replay an abandoned branch, evict the real one, and have the owner charged each time |
| How does a bucket survive a restart? | Peers report it, and a third of the stake decides | Replay recent blocks: 18,000 reads with 100 ms blocks, whose summaries have no count per lane. A file: neither covers a lost disk or an installed state |

- The first version deleted evicted batches from the log. Simulator seed 164 failed: a lagging node deleted batches that were already final elsewhere.
- An owner that sealed whole batches on any credit overdrew its bucket: a simulated flood got 9,600 transactions of a quota of 9,520.

`window_limit` fell from 2^27 to 2^26. With 15 million entries and 40M accounts, an executor took 2.9 GiB and the node 1.3, against 2.2 and 0.8 with empty
windows (measured). That extrapolates to 13.5 GiB for a node with two executors at 2^26, and to 22 GiB at 2^27.

## Limits that had to be equal on all nodes

A node with a lower `backlog_limit` or `network_transactions_per_second` refused honest batches until a proposal needed them. One with a lower
`lane_bytes_per_second` dropped what it should relay. Nothing detected a difference.

| Option | Verdict |
|---|---|
| Three more fields of `Rules` | A new encoding of the membership for every client and executor, and three values that can contradict `window_limit` |
| Constants | A network with a large window could not use it |
| **Derive them from `window_limit`, the lifetime and the block interval** | Chosen. The defaults come out within 12% of the former ones |
| Retire all three settings | A node's link and its share of a backlog are local facts. Two stay, and limit only the own lane |

The limits can now change at run time, which exposed two errors. A debt from a larger bucket was repaid at the lower rate, for up to an hour. And the
refill in a stored quota report was `rate × uptime`, so any lower lane rate, also from an added validator, turned old reports into charges.
