# Bug 216: One node misstates holds

Found on 04284e4 by a model tester. It set `held` to any value, and showed a posted hold as open and complete.

**Cause.** Both rested on one node's word.

**Fix.** An open hold needs every listed node's denial of a release, or the payer's statement. `held` is returned only if two listed nodes
report the same sum, or only one is listed. It still has no proof: two colluding nodes can misstate it, and `balance --json` has
`is_held_proved` false.

**Options,** compared by reasoning only. A proof needs the whole hold table, the whole statement, or a new account format. Removing the
field would break every reader.

**Test.** `testing/system/light_client/test_hold_proofs.py`, which failed with the programs and the SDK of 04284e4.

**Cost.** A statement read while a node is down. `held` is absent if only one of several nodes answers, or if it changes between their
heights.
