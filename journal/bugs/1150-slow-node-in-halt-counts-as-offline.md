# Bug 1150: in a halt, a slow listed node counts as offline

Found by a model tester, as a remaining case of [bug 1121](1121-audit-passes-abandoned-branch-in-halt.md).

**How it showed.** The chain had halted, and the only listed node had a latency of 2.5 s. `verify` and `audit` passed an abandoned branch on its `--trusted-header`.

**Cause.** The halt report and the status request, which show that a node answers, had a timeout of 2 s. Every other request had 10 s.

**Fix.** Both have the timeout of the other requests. The halt report is requested concurrently with the first read.

**Cost** (counted). One more request with each such read. Before an offline confirmation, a node that accepts connections and never answers delays the status request for 10 s instead of 2 s.

**Test.** `testing/system/audit/test_verification_with_slow_node_in_halt.py`.
