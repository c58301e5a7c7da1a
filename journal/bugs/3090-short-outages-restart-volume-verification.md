# Bug 3090: each outage restarts a volume's verification, which blocks uploads

A model tester found it on c2c08686.

**How it showed.** With the store absent for 1.5 s in every 10 s, and a verification of 16 s, the node released nothing in 90 s and uploaded no further block.

**Cause.** One call read the whole volume, kept no progress, and ran before the upload on the same thread.

**Fix.** `ReleaseCheck` keeps the objects that remain. A step verifies for 250 ms, and then uploads. After an hour without progress, or a restart, it starts again.
The upload of a volume's index had the same mistake, and now skips the parts that it has written; that has no test.
The upload of a checkpoint and `has_uploaded_chain` still start again after an error. Neither holds up pruning.

**Test.** `test_bug_3090_verification_continues_after_each_outage_and_delays_no_upload`.

**Cost.** While a backlog is uploaded, the verification gets only 250 ms per segment, so pruning starts later.
