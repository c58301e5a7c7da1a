# Bug 950: a validator that is behind confirms a void swap

A model tester found it. It is also in 04284e4.

**How it showed.** `swap --config --allow-no-quorum` exited with 0 on a validator that was catching up. The swap was then dropped, and the halt continued.

**Cause.** The command took the next sequence from the node's old membership. The node listed the declaration until it reached the block that had used that sequence.

**Fix.** With `--config` the command waits up to 10 s for the node to reach its peers' height before it signs. Through any socket, a node confirms a swap only if it is not syncing
(see [bug 974](974-stale-peer-confirms-void-swap.md)). Otherwise the exit status is 3. The API path already reads the membership behind a read barrier.

**Options.** A refusal would keep an operator from swapping a validator that cannot catch up, so the declaration is still sent.

**Test.** `testing/system/governance/test_swap_on_lagging_validator.py`. Both cases failed without the fix.

**Cost** (counted). A swap on a restarted validator that reaches no supermajority exits with 3 after 10 s, also if it takes effect later.
