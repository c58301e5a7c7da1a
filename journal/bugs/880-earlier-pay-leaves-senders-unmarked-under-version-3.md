# Bug 880: 04284e4 leaves senders unmarked under rule version 3 too

A model tester found it in the fix of bug 833. An extract's edited row was paid again.

**Cause.** The search ended at the upgrade, but `pay` of 04284e4 keeps working on an upgraded chain.

**Fix.** It runs to the current height, unless the genesis has rule version 3.

**Test.** `test_bug_880_*` in the file of bug 833. It fails on 8074141.

**Cost.** As for bug 833.

**Regression.** The first fix of [bug 903](903-pay-fails-on-pruned-upgraded-chain.md) skipped the search for a bound under rule version 3. An earlier release behind a proxy that adds
`User-Agent` can begin such a batch, and its edited row was paid again. A model tester saw that in the changed test. That shortcut is deleted.
