# Bug 704: A rotation needs no proof of possession

Found by a model reviewer, by reading.

**How it showed.** An operator could rotate its validator to any public key, and so void another operator's addition or rotation. A mistyped key of a validator that the quorum needs halted the chain for good, because the membership cannot change in a halt.

**Cause.** Only the operator signed a rotation.

**Fix.** From rule version 3 on, a block may replace a key only with the operation that also has the new key's signature of the rotation. `rotate` adds it if it has the key, and `membership prove` adds it on another host.

**Options.** A check at submission would not stop an operator, who has its own node and proposals. A rule for all versions would refuse stored blocks, and earlier clients could not decode the new ones. Rule version 3 already needs every client upgraded.

**Test.** `test_bug_704_rotation_needs_the_secret_key` fails on 04284e4. `test_bug_704_new_key_signs_its_rotation_from_rule_version_3_on` covers the block rule.

**Cost.** A new operation of 64 more bytes, and one more command for a rotation by public key. A chain is protected only after `qledger upgrade`.
