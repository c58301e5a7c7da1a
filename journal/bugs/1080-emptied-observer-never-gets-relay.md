# Bug 1080: a new observer with `resolved_fork_height` refuses linearizable reads

A model tester found it on f84e0518. It is a regression of 2a480e97, the fix of bug 1030.

**How it showed.** An observer that only a validator with 7% listed started with an empty directory. It was `live`, but answered reads with 503 `partitioned`, also after a restart (7 of 11 runs).

**Cause.** A validator relays only a repeated recovery query. The observer repeated it only after it had found the statements insufficient for its signer, and F8 returned before that check.

**Fix.** An observer also repeats the query while F8 lacks statements.

**Test.** `test_bug_1080_*` in `crates/protocol/replica/src/recovery/tests.rs`. Between processes, the query's timer often repeats it by chance, which hides the bug.

**Cost** (counted). Two queries per second to each connected validator, until the observer has caught up.
