# Bug 923: three gaps in the fixes of bugs 916, 883 and 906

A model tester found them. None gives a false outcome.

| How it showed | Cause | Fix |
|---|---|---|
| `account open` ignored signals after its outcome | It read the account outside `run_until_interrupt` | It reads it inside |
| `hold post` without a reference took two timeouts | Its lookup and its submission had one each | They share one, and the lookup gets at most half |
| A rebuilt journal cannot correct a file that a removal has made equal to an earlier version | That file takes no new version number, so the ledger's latest version has the removed row, which is not closed | Open |

**Open.** The refusal is necessary while that row can be paid, because the edit may be its correction. Running the version with that row ends the refusal, and the machine that removed it can edit at once.
The options were compared by reasoning, and none was built:

| Option | Result |
|---|---|
| Close the row when the earlier version runs again | `pay` cannot distinguish that removal from a run of an old copy, such as the first step of a rebuild. That run would cancel the latest version's unpaid rows for good |
| Record the removal as a version, and leave the row open | Another machine can have a retry of the row in flight, so both it and its correction settle |
| The editing machine finds the row's rejection in the blocks, and closes it | A journal that is only stale would then cancel another machine's added rows, instead of stopping |
| The removal records the row's fields without closing it, and the next edit closes it | It looks sound, but needs a new kind of marker and a key for a run that pays nothing |

**Tests.** `-k bug_923` in `testing/system/clients/test_client_errors.py`. That of the open case is an expected failure.

**Cost.** If the lookup takes over half of the timeout, a repeated post is signed again, which needs the key. Not measured.

**Since rule version 4** `pay` has no journal, so the open case and its test are gone.
