# Bug 949: on a slow disk, processes that share a state directory never store the head

A model-run test, `racing_clients_never_lower_the_stored_header`, failed once on a loaded machine. With 50 ms for each sync and four new transitions, eight concurrent commands or SDK processes all failed at their timeout of 30 s.

**Cause.** A writer deletes the others' pending files, and then renames its own with one sync each (K2). An interrupted writer started again within 10 ms, and so deleted the files of the writer that had interrupted it.

**Fix.** In both libraries an interrupted writer waits a random time that grows with the duration of its attempt, or until the stored head changes. All calls of a client share that backoff.
A lock was not an option, because a suspended holder would stop the others (bug 511).

**Test.** `testing/system/clients/test_concurrent_state_writers.py`. Both cases failed without the fix.

**Cost** (by reasoning). If the interrupting writer dies before its last rename, the other one waits for its backoff, at most 10 s.
