# Bug 3022: a load above a needed validator's speed stops finality

A model tester found it on c2c08686. It still showed under version 4, with 12 busy processes on the slow validator's core instead of 3, because verification has become faster.

**How it showed** (measured, one run each, on a busy machine). One of four validators is stopped, another is slow, and the other two are offered 60,000/s.

| Case | The slow validator's signatures/s | Oldest last block, sampled every 10 s | Backlog |
|---|---|---|---|
| Before | 33,000 | 69 s, when the run ended | 5.7M, growing |
| Before, with a pause of 10 s | 9,000 to 38,000 | 68 s, when the run ended | 5.4M, growing |
| Fixes 1 and 2 | 27,000 | 2 s | 140,000 to 440,000 |
| Fixes 1 and 2, with the pause | 32,000 | 11 s, in the pause | 1.0M, draining |
| All fixes, with the pause and 40 busy processes | 12,500 | 13 s, in the pause | 920,000, draining |

**Cause.**

1. D5 refused almost nothing, so the senders' queues filled and dropped batches. It erased a node's backlog at the receipt of a copy ([bug 3020](3020-resends-sustain-overload.md)).
2. A requested batch was sent only once the connection's queue was below 2 MiB. The sender's own lane kept it full, so the proposed block's batches never arrived.
3. Blocks over six target delays apart counted as a halt, which lifted the limit (D6).

**Fix.**

1. That of bug 3020.
2. Requested batches overtake the queue and have their own limit (N6). A batch that already waits for a peer is not queued again, because a slow peer repeats its requests.
3. Two consecutive long gaps, of up to 60 s, set the halt threshold. One does not, because it may have been a halt.

Alternating between replies and new batches was dropped by reasoning: each repeated reply would make the slow validator verify a batch that no block needs yet.

**Tests.** `test_bug_3022_reply_overtakes_a_full_bulk_queue` and `test_bug_3022_consecutive_slow_blocks_do_not_lift_the_limit`. No test covers the batch sender's filter of repeats, or that it sends replies with priority.

**Cost and limits.** New batches for a peer wait while replies to it are queued. A halt that follows two slow blocks keeps the limits for up to 180 s.
A gap of over three times the previous one still counts as a halt: with 39 validators on two shared cores, the backlog grew in such steps to 2.9M in 230 s, while blocks continued.
A reply still waits behind the receiver's 8 MiB and the socket's buffers.
