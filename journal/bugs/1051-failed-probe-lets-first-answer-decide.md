# Bug 1051: after a failed probe, the first answer decides

Found by a model tester of the fix of bug 1050. The command of 04284e4 has it too. Open: no fix was tried.

**How it showed.** A new client listed a node that replayed a history of former keys, and an honest node with 300 ms of latency. After a pause of 1 s in the first survey,
`balance` and the SDK reported that history's balance as verified, in 14 of 14 runs (M75). Without a pause they did in 0 of 6, but in 6 of 6 with 800 ms of latency.

**Cause** (the tester's reading of the code). The probe's timeout of 750 ms marks the honest node unavailable. `is_minority` is then false, so the wait of K4 is only 94 ms.

**Options.** Compute `is_minority` from the availability at the request's start. That may extend bug 1053 to one silent node of two.

**Test.** `test_bug_1051_failed_probe_gives_no_false_balance` is an extended expected failure.
