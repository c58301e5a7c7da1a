# Bug 948: one stale validator keeps an empty node from dialing the rotated keys

A model tester found it on 63476180, in the fix of [bug 899](899-empty-node-ignores-genesis-addresses.md). An empty observer stayed at height 2 of 820.

**Cause.** A node dialed the unknown key at a validator's address only while it had no session with any validator. A removed validator that had missed its removal counted as one.

**Fix.** The sessions no longer matter (N18). A node skips only the key that it has seen replaced at that address.
A threshold of connected stake was rejected, because the stale validators can hold any share of an old membership.

**Test.** `testing/system/sync/test_sync_with_stale_validator.py`.

**Cost** (counted). Up to one unserved session for each address that answers with an unknown key, within `max_unknown_peers`.
