# Bug 3641: a guard that crashes at every block leaves a validator with a remote signer ready

A model tester found it in the fix of [bug 3303](3303-readiness-omits-clock-and-guard.md).

**How it showed** (measured). The validator got no verdict for any block, and was ready in 97 of 100 samples.

**Cause.** The node started the guard in advance after each failure, and that success reset the failure count.

**Fix.** It starts the guard in advance only until its first block.

**Test.** The case `block` of `test_validator_whose_block_guard_fails_is_not_ready`, which fails without the fix. **Cost:** none.
