# Bug 419: a restart waits for an absent validator

A model tester found it on 04284e4. With `min_implementations` 2 and the 7% validator down, a restart of the 62% validator halted the chain, and `node rejoin` refused.

**Cause.** The restarted and the absent validator could form a quorum, so G9 needs all answers or a permit. The command sent a permit only for an abstaining signer.

**Fix.** `node rejoin` also accepts a recovering signer. G9 is unchanged: it protects against a restored snapshot, which looks like a complete record.

**Test.** `testing/system/consensus/test_restart_with_absent_validator.py`. The network test failed with the programs of 04284e4.

**Cost.** Such a restart still needs the operator.
