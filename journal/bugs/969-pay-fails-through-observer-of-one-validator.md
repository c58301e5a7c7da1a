# Bug 969: `pay` fails through an observer that no supermajority lists

A model tester found this regression from the fix of [bug 954](954-stale-node-hides-unrecorded-row.md). `transfer` settled through an observer that one validator listed.
`pay` failed for an edit, and for a new batch on a chain that had run rule version 2.

**Cause.** That fix made `pay` pass a read barrier before it searches for rows of an earlier release, and such an observer could pass none.

**Fix.** The relayed barriers of [bug 944](944-observer-of-one-validator-refuses-submissions.md), which has the options and the cost. `pay` needed no change.

**Test.** `testing/system/observers/test_pay_through_relayed_observer.py`. All three cases failed with programs from before that fix.
