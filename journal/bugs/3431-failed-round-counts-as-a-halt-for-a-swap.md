# Bug 3431 (open): one failed round lets a swap take effect without its trial

A model saw it once, in a test under [uneven stalls](../uneven-stalls-light.md).

**How it shows.** A swap arrived just after a round had failed. It took effect at once, although its target hung, and a chain that was only slow halted.

**Cause.** SW8 treats one failed round as a halt, in which a swap must not wait for a certified result.

**Possible fix,** not tried: the condition of [bug 3430](3430-swap-during-a-delay-halts-the-chain.md), in the node. It has no test.
