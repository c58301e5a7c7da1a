# Bug 928: during a halt, one node that sends short statement pages stalls the clients

A model tester found it in the fix of [bug 905](905-short-statement-pages-stall-clients.md).

**Cause.** The page rates ranked only healthy nodes. In a halt every probed node is halted (K9), so each page went to the preferred node again.

**Fix.** The rates rank all available nodes, and health only breaks ties (K29). The Rust client also starts the request at that node if it is not healthy.

**Test.** `test_bug_928_*`, in the file of bug 905. Without the fix, the faulty node got all 20 of its short pages, from the command and from the SDK.

**Cost** (by reasoning). If every healthy node's pages are short or slow, a slow node gets one page every 10 s, which is hedged after 3 s.

**Limit** (by reasoning). Five faulty nodes that each take 3 s for a short page outlast the 10 s of a rate, so they can take every page.
