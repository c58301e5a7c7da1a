# Bug 507: Unread `/metrics` responses take every connection

Found by an independent model tester.

**How it showed.** One monitoring token made all connections unevictable, which also failed the health checks.

**Cause.** `/metrics` was exempt from the member's limit on requests, but still protected its connection.

**Fix.** It is exempt only without a tokens file, and then protects no connection.

**Test.** The test in `testing/system/limits/test_connection_share_per_token.py` fails on 04284e4.

**Cost.** None.
