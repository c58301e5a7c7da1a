# Bug 1068: `quorum analyze` reports no live stake if an observer is listed first

A model tester found it. 04284e4 has it too.

**How it showed.** All validators voted, but the command printed "0.0% of the stake is live, which is no quorum".

**Cause.** It took the first halt report. If that node could not observe the validators, it treated the votes that the node had received as complete.

**Fix.** Like `swap`, it prefers a node that knows which validators vote. Without one, the live stake is unknown, and so is the margin outside a halt. That covers isolated, syncing and stalled nodes too.

**Test.** `testing/system/governance/test_quorum_analysis_through_observer.py`, seen failing.

**Cost** (counted). If the first node cannot tell, one request for each listed node, and up to 5 s.
