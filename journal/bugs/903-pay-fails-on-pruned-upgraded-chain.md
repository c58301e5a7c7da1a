# Bug 903: a new batch fails on a pruned chain that has run rule version 2

A model tester found it in the fix of bug 880. With one listed node down `pay` exited with 3. Otherwise 20 senders took 34 s instead of 0.3 s.

**Cause.** The search for rows of unmarked senders proves each sender's entry count at the bound. If the last entry is pruned, that reads the later blocks, and only once every listed node has refused.

**Fix.** Both libraries read the later blocks once every available node has refused, and share that scan between accounts (K30).

| Option | Result |
|---|---|
| Skip the search for a bound under rule version 3, where nodes refuse `pay` of earlier releases | The first fix, now deleted. A proxy that adds `User-Agent` evades that refusal, so it reopened [bug 880](880-earlier-pay-leaves-senders-unmarked-under-version-3.md), a second payment |
| Scan after one node's refusal | Rejected by reasoning: a pruned node that is listed before an archive node would turn two entries into a download of every later block |
| **Scan once every available node has refused** | Chosen |

**Test.** `testing/system/payments/test_pay_on_pruned_chain.py`.

**Cost.** If a sender's last entry is pruned at every available node, a new batch downloads the receipts of each block since its bound, once (counted by the test).
A client keeps its latest scan in memory, up to the limit of K30 (not measured).
