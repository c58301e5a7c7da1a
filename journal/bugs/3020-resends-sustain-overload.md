# Bug 3020: with an empty burst pool, a 10 s halt starts an overload of resends that never ends

A model tester found it on c2c08686. It still showed under version 4.

**How it showed** (measured, on a busy machine). Four validators with a refill of 2,048/s and an empty pool get 940 payments/s from two SDK clients, and one validator pauses for 10 s.

| | Backlog 120 s later | Copies in blocks | Unknown outcomes in the last 10 s |
|---|---|---|---|
| Before | 265,400, growing | 83% | 9,200 of 9,200 |
| After | 800 | 0% | 0 of 9,400 |

After the fix the median call took under 1 s again 40 s after the pause. Until then 3,200 payments ended with an unknown outcome. A second run took 50 s, with 800 unknown outcomes.

**Cause.** Admission guessed what the lanes still held, in three ways.

1. It forgot an id after 3 to 6 blocks, although its batch was still queued. So each resend entered a lane again.
2. D5 took a request's receipt as proof that all earlier requests had left the lane. A hedged copy gets its receipt from the original in another lane, which erased the node's whole backlog.
3. D5 guaranteed 16,384 transactions, here 8 s of blocks. Clients stop marking copies after 5 s (K10).

**Fix.** The replica reports the age of the oldest batch that the node's intake waits behind (`queue_age_ms`). Neither the intake log nor D5 forgets anything younger.
A lane that blocks have stopped including does not count, so a resend still bypasses it. With an empty pool the guarantee is at most 0.5 s of the refill. The parts were not measured separately.

**Tried and dropped.** Not counting full blocks towards forgetting needs nothing from the replica. But a slow proposer's block is never full, so it would fail in bug 3022 (by reasoning).
Remembering the ids of all lanes would also stop copies at other nodes, but costs a hash and an insertion per transaction on every node, and delays each useful hedge.

**Tests.** `test_bug_3020_*` in `fair_share/queue_tests.rs`, the API's `submission.rs`, the mempool's `cut.rs` and the replica's `forwarding.rs`.

**Cost and limits.** While a lane has a backlog, the resend of a lost transaction waits for up to about twice that lane's delay. Each node still admits one copy, within D5's limit.
An observer holds no batches, and assumes a queue of 30 s while the pool is empty. Neither observers nor the default `window_limit` were run.
