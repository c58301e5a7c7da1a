# Bug 1070: One node's low height stops the dated orders of a new SDK client

Found by a model tester.

**How it showed.** One listed node answered `GET /v1/height` with 0. On a pruned chain, every order with `created_at` ended as `OutcomeUnknown`.

**Cause.** The SDK verified only that the header was not too late. An early bound is safe, but needs every node's history from there on.

**Fix.** If the header is older than a cached one may be (K16), the SDK verifies that the next header is later than the requested time. Otherwise it asks another node.

**Options.** The Rust client always verifies the next header. In the SDK that would add a round trip to a read with a short timeout. It was not run.

**Test.** `test_bug_1070_*` in `sdk/python/tests/test_sdk_window.py`.

**Cost** (counted). One more header, if no block was finalized shortly before that time.
