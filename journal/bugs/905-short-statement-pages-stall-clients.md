# Bug 905: one node that sends short statement pages stalls the clients

A model tester found it. One of three listed nodes answered each statement request with one correct entry after 2 s. `pay`, `statement` and the SDK were at entry 29 of 2,002 after 60 s.

**Cause.** Each page was answered before the hedge delay, and bulk work did not affect a node's rank, so the next page went to the same node.

**Fix.** K29. A short or slow page records its node's rate for 10 s, and the next page goes to the node with the highest rate. That also covers full pages whose proofs are slow.

**Options not taken** (neither was built). A round robin gives the faulty node every third page. Marking the node as slow (K9) would also move submissions
away from a correct node whose archive store shortens a page.

**Test.** `testing/system/clients/test_short_statement_pages.py`, for the command and the SDK.

**Cost.** A faulty node still gets one page every 10 s. If every node takes over 750 ms for a page, the pages are spread over the nodes.
