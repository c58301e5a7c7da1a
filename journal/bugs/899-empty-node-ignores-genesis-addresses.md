# Bug 899: an empty node finds no peer after key rotations at unchanged addresses

A model tester found it on a615e57. The fault model listed it as a limit.

**Cause.** A registered address was dialed only with its registered key.

**Fix.** While a node has no session with a validator, it also dials the key that answers there (N18). That key keeps the role of an unknown peer: it is not served, and counts toward `max_unknown_peers`.

**Cost.** One more handshake for each failed dial of such an address.

**Test.** `testing/system/sync/test_sync_from_genesis_addresses.py`.
