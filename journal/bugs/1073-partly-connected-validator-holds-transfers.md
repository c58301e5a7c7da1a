# Bug 1073: a partly connected validator sends none of the transfers that it accepts

A model tester found it, and suggested the fix. 04284e4 has it too.

**How it showed.** A validator kept one of its three links, and so reached 31% of the stake. It followed 40 blocks and was ready, but a transfer through it stayed `pending`.

**Cause.** C27 deferred the intake while the connected stake was under a third, without a timeout. The status reports an isolation only if blocks have stopped too.

**Fix.** The second block that the node finalizes during the deferral ends it, as a reconnection does. The first may have been in flight.
Further disconnections do not restart it until the node has reached a third of the stake again, or has lost every validator.

**Options** (not built). Reporting the node as not ready would leave its accepted transfers pending. Comparing the block's time with the disconnection's would depend on the clock.

**Tests.** `testing/system/consensus/test_partly_connected_validator.py`, seen failing, and in `crates/protocol/replica/tests/protocol/forwarding.rs`.

**Cost** (not measured). Such a node's first transfers wait for two blocks and its return. If its remaining peers are isolated too, and it was two blocks behind them or they
lose their links later, it seals its intake at once, which can slow the blocks after its reconnection.
