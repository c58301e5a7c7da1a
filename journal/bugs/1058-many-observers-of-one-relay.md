# Bug 1058: the reads of many observers of one relaying validator time out

A model suspected it, and a model-written test showed it on 913b5352.

**How it shows** (measured). Only one validator lists 20 observers. With consecutive reads without `min_height` at all of them, 128 of 200 were refused. With reads at eight of them, at most 1 of 80 was.

**Cause** (by reading). A validator relays one query per 125 ms (L7), and a read barrier times out after 2 s. This is the limit of the fix of [bug 977](977-two-observers-of-one-relay-time-out.md).

**Fix.** The waiting barriers share one relayed query, whose nonce is the hash of their nonces (L7). Each observer gets that list once per relay. A copy with each statement would cost 320 times as much.

**Tests.** `testing/system/observers/test_many_observers_of_one_relay.py` (extended), and the replica's unit tests of that name.
