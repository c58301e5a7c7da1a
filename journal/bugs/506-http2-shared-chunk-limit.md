# Bug 506: A client without a token closes members' connections

Found by an independent model tester.

**How it showed.** Unread refusals used up the one budget for unsent chunks, and the next connection that needed it was closed.

**Cause.** All responses shared that budget.

**Fix.** A response that counts as a member's open request needs none of it. A member's refusals have an eighth of it, and all clients without a token another eighth. Eight such parties together can still fill it, which closes only connections with over 16 unsent chunks and a refusal among them.

**Test.** The test in `testing/system/limits/test_http2_connection_isolation.py` fails on 04284e4.

**Cost.** None measured.
