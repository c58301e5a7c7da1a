# Bug 3630: a node that fetches history shows a member whether another member's order has a result

A model tester found it. The second fix of [bug 3330](3330-retry-with-another-creation-time-pays-again.md) caused it.

**How it showed** (measured). An unsigned body with a foreign account's key, reference and second got `forbidden` if that order had a result, and 503 otherwise.

**Cause.** The search for a repeated reference fails only for an open order, and ran before the check of PR3.

**Fix.** A request with a foreign sender first gets that 503, and the one of a lagging index, whatever its orders' outcomes are. The tester's script now gets 503 in all three cases.

**Test.** `test_bug_3630_*` in `crates/node/api/tests/api/member_token.rs`. It was not run without the fix.

**Cost.** While a node fetches or indexes the last day, it refuses every group of a member with a foreign sender. The client tries another node.
