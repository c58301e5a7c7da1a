# Bug 3089: a restored node reports lost history that its store has

A model tester found it on c2c08686.

**How it showed.** After a restore, a node logged "no peer supplies the missing block" and raised `QledgerArchiveFailing`. It then recovered every block from its store.

**Cause.** The report considered only the peers, while the recovery from the store still had volumes to verify. With `archive = true`, the same state failed every step.

**Fix.** The uploader reports a height only once its search of the store has nothing left to do, and the height is still missing. Uploads do not wait for that search, which can take hours.

**Test.** `test_bug_3089_history_that_the_store_supplies_is_not_reported_as_lost`. The test of bug 883 had relied on the false error to fail each step, and now fails an upload instead.

**Cost.** A real gap is reported only after the search. `qledger_payment_ids_missing` is 1 throughout.
