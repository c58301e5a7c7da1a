# Bug 406: a joiner abstains and halts the chain

A model tester found it on 04284e4. A validator that was added as the guide says abstained at its first height, which needed its vote while another validator was down.

**Cause.** Only the validators that list an observer answered its recovery query, so its record was still incomplete at the addition. Admission counted it by its height alone.

**Fix.** A validator relays an observer's repeated query to all validators, and returns their signed statements (C18). Admission counts an observer only once its record is complete. The signer's rules are unchanged.

Completing the record at any height where the key is no validator's was rejected: a validator that lost its disk passes such heights when it syncs from genesis.

**Test.** `test_bug_406_*` in `testing/regressions`. The network test failed with the programs of 04284e4.

**Cost.** A validator relays at most one query per second, which costs every validator a signature.
