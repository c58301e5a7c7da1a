# Bug 1055 (open): an owner that has stored its key rotation does not resubmit its batches

A model suspected it, and a model-written test showed it on 913b5352.

**How it shows** (measured). A validator's outgoing traffic is lost just before its key rotation, so only it holds 100 `pending` transfers. It receives the block of the rotation, and restarts with the new key.
None settled within 25 s, in 2 of 2 runs. If it is stopped before that block, all settle (1 run).

**Cause** (by reading). `BatchLog::open` omits a former key's batches once the stored tip has the rotation (`is_obsolete`), also those of the own lane. So the replica never gets them, against C26.

**Possible fix** (not tried). Recover the own lane's batches of a former key at the start. Those that the finalized chain already executed must not be resubmitted (bugs 998 and 1015).

**Test.** `testing/regressions/test_bug_1055_*`, which is expected to fail.
