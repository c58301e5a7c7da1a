# Bug 980: block sync repeats its requests on a saturated link

The simulator found it: seed 300,089,759 on 3a291c0.

**How it showed.** A restarted node with a link of 0.1 MB/s did not answer clients 90 s after the heal, during a flood. It had sent 854 requests for 216 blocks (simulated).

**Cause.** A request was repeated to another peer after a fixed second (C25). On a saturated link every reply takes longer, so each block arrived three times,
and the duplicates kept the link saturated.

**Fix.** While the latest blocks from a third of the stake were slow, the delay is three times the fastest of the latest 8 replies, from 1 to 4 s.
A delay from each peer's own replies would let a stalling validator raise its own deadline, and a longer fixed delay would make every stall cost more. Neither was tried.

**Test.** `test_bug_980_saturated_link_carries_few_duplicate_blocks` allows 250 requests for 200 blocks, and counts 584 without the fix.
`hedge_delay_grows_only_while_a_third_of_the_stake_replies_slowly` covers the limits.

The seed passes, but the node still needs 76 of the 90 s, and 466 requests for 211 blocks (simulated). It also receives the flood's batches meanwhile. And its recovery asks again
every 0.5 s for each statement that it has not reached, so it answers clients only once it is about that close to the tip (by reading).

**Cost.** While a third of the stake replies slowly, a stalled request is repeated after up to 4 s instead of 1 s. In 1,000 other seeds, nodes fetch 22,037 blocks instead of 22,072 (simulated).
Not measured on real nodes.
