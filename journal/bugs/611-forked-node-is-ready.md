# Bug 611: A forked node is ready

Found by an independent model tester.

**How it showed.** `/health/ready` gave 200, or 503 with a false cause, while every read was refused.

**Cause.** Neither readiness nor `problem` had a case for `forked`.

**Fix.** Both name the fork, and waiting requests and streams end with it.

**Test.** `test_forked_node_is_not_ready` fails on 04284e4.

**Cost.** None.
