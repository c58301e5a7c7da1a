# Bug 219: A repeat exits with 3 after a key rotation

Found on 04284e4 by a model tester. `rotate-key` made its own retry fail.

**Cause.** A recent order is not looked up, so loading its key failed first.

**Fix.** If the key cannot be loaded, the commands look the reference or the group up before they fail.

**Test.** `testing/system/payments/test_repeat_after_key_rotation.py`, which failed with the programs and the SDK of 04284e4.

**Cost.** One lookup on that path.
