# Bug 519: After a key rotation, one dead listed node stops a recent order

A model tester found it on 04284e4.

**How it showed.** With 50 ms blocks, an order that was a minute old exited with 3.

**Cause.** Its bound lay over 2,048 blocks before the rotation, where a header needed two listed nodes.

**Fix.** With too few witnesses, both libraries follow the hash chain for up to `max_lifetime` blocks. After a rotation, the SDK searches a bound for its whole timeout instead of 3 s.

**Options.** Always following the longer chain would slow every read that two witnesses answer in one round trip.

**Cost.** That chain has up to 16,384 headers at 50 ms. Over a distant link it can need a longer `--timeout`.

**Test.** `testing/system/light_client/test_recent_order_after_validator_rotation.py` (extended), and `test_bug_519_*` in `test_sdk_state.py`.
