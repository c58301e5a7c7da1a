# Bug 903: a new batch fails on a pruned chain that has run rule version 2

A model tester found it in the fix of bug 880. With one listed node down `pay` exited with 3. Otherwise 20 senders took 34 s instead of 0.3 s.

**Cause.** The search for rows of unmarked senders proves each sender's entry count at the bound. If the last entry is pruned, that reads the later blocks, and only once every listed node has refused.

**Fix.** A batch whose bound is under rule version 3 needs no search, because nodes refuse `pay` of earlier releases there ([bug 107](107-second-journal-pays-edited-row.md)).

For earlier bounds and `cutoff balance`, both libraries read the later blocks once every available node has refused, and share that scan between accounts (K30).
Starting after one refusal was rejected by reasoning: a pruned node that is listed before an archive node would turn two entries into a download of every later block.

**Test.** `testing/regressions/test_bug_903_*`.

**Cost.** The search no longer covers an earlier release that evades the refusal, as through a proxy that adds `User-Agent`.
A client keeps its latest scan in memory, up to the limit of K30 (not measured).
