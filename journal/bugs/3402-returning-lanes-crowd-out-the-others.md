# Bug 3402: a returning region's lanes crowd the other regions out of each block

A model found it on [320 machines](../failures-at-peak.md), at 60,000 transfers/s.

**How it showed** (measured). For 35 s after a region's return, the other regions' p99 was up to 23 s, and they resent 40% of the whole run's transfers. Their time went into the wait for a proposal.

**Cause.** A full block gives each lane an equal share. A connected region shares a few lanes, and each of the 80 returning validators seals into its own. So a quarter of the load got most of each block.
The limit for returning lanes was half of such a block, and ended for a batch that had waited 4 s.

**Fix** (C29). From its return until its backlog is gone, a lane is draining. Such lanes together take a quarter of a block on equal terms, and beyond that only what the others leave.

**Test.** `test_bug_3402_draining_lanes_get_a_quarter_of_a_block_and_what_the_others_leave`. No test covers when a lane stops draining.

**Cost.** The returning region's backlog waits for the others. In a lasting overload its lanes stay draining, and keep a quarter, although they may hold up to a third of the stake.
