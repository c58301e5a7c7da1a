# Bug 1072: two wrong clocks that form no quorum set the chain's time

A model tester found it. It is a regression of the fix of [bug 898](898-wrong-clock-halts-a-supermajority.md), so 04284e4 does not have it.

**How it showed** (measured). The clocks of two validators, with 69% of the stake and two implementations, were an hour ahead. The chain's time followed them
irreversibly, which released a hold and rejected a valid transfer. With both clocks an hour behind, a transfer settled over 12 s after its deadline.

**Cause.** C8 waived the local clock once over 2/3 of the stake had prevoted the block. That bounded the time by Q1 alone, and no longer by the clocks of three implementations.

**Fix.** Revert 93f0e894. Only a prevote quorum waives the local clock, in the simulator's check of C8 too.

**Options** (not built). The tester suggested waiving the clock only for an older block. That keeps the second case above, in which no deadline or hold expires.
A waiver of a few minutes would break the limit of 0.25 s by those minutes.

**Tests.** `testing/system/consensus/test_chain_time_with_wrong_clocks.py`, both seen failing, and in `testing/simulator/tests/scripted_faults.rs`.

**Cost.** Bug 898, a halt, is open again. Speed was not measured.
