# Bug 923: three gaps in the fixes of bugs 916, 883 and 906

**Partly open.** A model tester found them. None gives a false outcome.

| How it showed | Cause | Fix |
|---|---|---|
| `account open` ignored signals after its outcome | It read the account outside `run_until_interrupt` | It reads it inside |
| `hold post` without a reference took two timeouts | Its lookup and its submission had one each | They share one, and the lookup gets at most half |
| A rebuilt journal cannot correct a file that a removal has made equal to an earlier version | That file takes no new version number, so the ledger's latest version has the removed row, which is not closed | Open |

**Open.** The refusal is necessary while that row can be paid. A fix must close it when the earlier version runs again, but `pay` cannot distinguish that removal from a run of
an old copy. Such a run would then cancel the latest version's unpaid rows for good. This was compared by reasoning, and not built.

**Tests.** `-k bug_923` in `testing/regressions`. That of the open case is an expected failure.

**Cost.** If the lookup takes over half of the timeout, a repeated post is signed again, which needs the key. Not measured.
