# Bug 1154: A file whose sender was corrected is paid again under an id that differs in case

Found by a model tester. It is a remaining case of bug 1063.

**How it showed.** A rejected row of `Payroll-01` was corrected to another sender and settled. Another machine paid the corrected file again as `payroll-01`.

**Cause.** Only the senders of the first file sent id markers.

**Fix.** A sender that a later version adds gets the same lookups and id markers before its marker (K22). A conflict refuses that version, also in a batch of an earlier release. The batch keeps its id. Bug 1171 exempts the senders whose rows an earlier release has sent.

**Test.** `test_bug_1154_*` in `testing/regressions`.

**Cost** (counted). An added sender has the cost of a new batch's sender in bug 1063, once.
