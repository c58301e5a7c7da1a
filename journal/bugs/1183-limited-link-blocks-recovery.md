# Bug 1183: a validator that restarts on a limited link does not finish its recovery

The simulator found it: seed 420,190,252 on cb42581d, one of 200,799 seeds. The seed violates no safety check, and finality continues.
It has not been tried on real processes.

**How it showed.** "Node 1 does not answer clients", 90 s after the heal. The seed has 31 validators, of which 11 are Byzantine, and a block interval of 200 ms.
Node 1 is correct. Its link is permanently limited to 100 kB/s from 2.9 s on. It crashes at 6.6 s, and restarts at 7.4 s.

That is 0.8 Mbit/s, or 1/1,250 of the 1 Gbit/s that the [operator guide](../../docs/operating/operator-guide.md#bandwidth) requires. So the link is far outside the requirement.
But the guide's rates are for 320 validators and 15,000 transfers/s, it gives no minimum for a small network, and this link does deliver every block at the chain's rate.

**Measured** in the trace (simulated), from 20 s to the end at 99.5 s:

| Quantity | Value |
|---|---|
| Blocks that node 1 commits | 5 per second, which is the chain's rate, each about 1 s after node 2 |
| Time from a block request to its response | 977 to 1,055 ms, in 393 fetches |
| Recovery statements that it receives | 4,134, all for one nonce. On arrival, each is 4 to 6 heights above the one that follows its last commit |
| Final status | `Syncing` at height 483 of 488, with the signer `Recovering` |

**Cause,** from reading the code. On 1f9a1182 the seed fails without the fix below, and passes with it.

1. Votes and other control messages saturate the link. The fetch time matches `max_control_queue_us`, the 1 s up to which the simulator lets them delay a block.
   The model does not delay the statements themselves, so the difference between the two delays may be specific to it. The bytes on the link were not counted.
2. A statement counts only once the node holds the certificates for its height (C18). The node repeats its query every 500 ms, and `Recovery::receive_statement` replaces
   each responder's statement with the newer one. With a lag of 1 s, every statement is replaced before it counts. If so, other causes of a constant lag above 500 ms could have the same effect.

**Fix.** A recovering node keeps a responder's statement until it has passed that height.

**Reduction.** It failed. Scripted scenarios with only a link limit and one restart all pass: 8, 12 or 31 correct validators, 5 to 300 kB/s, and in some the seed's
`base_timeout_ms` of 100. These include 31 validators at 100 kB/s. So the limit and a restart alone do not suffice, and the further condition is unknown.

**Test.** `test_bug_1183_*` in `crates/protocol/replica/src/recovery/tests.rs` forces that cause, because later changes have altered the pinned seed's schedule.
