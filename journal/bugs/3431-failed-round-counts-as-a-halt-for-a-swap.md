# Bug 3431: one failed round lets a swap take effect without its trial

A model saw it once, in a test under [uneven stalls](../uneven-stalls-light.md).

**How it showed.** A swap arrived just after a round had failed. It took effect at once, although its target hung, and a chain that was only slow halted.

**Cause.** SW8 treated any failed round with one prevote as a halt, in which a swap must not wait for a certified result.

**Fix.** For SW8, a halt begins only if the node has a dispute certificate or reports a halt. A divergence gives that certificate in its first round, so its recovery does not wait.

**Test.** `test_bug_3431_*` in `crates/protocol/replica/tests/protocol/operator_commands.rs`, which fails without the fix. The stall that first showed the bug cannot be repeated.

**Cost** (by reasoning). In the first seconds of a halt without a dispute, a swap to a cold target waits until the node reports the halt and the target has imported.

**What remains.** A node cannot tell a halt from one block that takes longer than two intervals and 1.5 s, so a swap to a hung target in that time still takes effect. `swap` also skips its check if one validator prevotes another result beside a slow quorum.
