# Bug 209: equal rows exchange their statuses

A model tester found it on 04284e4. Two rows differed only in their labels, and one was rejected. After the lines were swapped, the result file called the paid one `rejected`.

**Cause.** Equal rows were numbered by line, and the journal had no labels.

**Fix.** The journal stores a digest of each row's label, and a row keeps the occurrence of its label (K22). Either of two equal rows can therefore be corrected, and the settled one cannot. A new batch numbers equal rows in the order of their labels, so that a re-sorted copy without the journal agrees. The result file pairs bodies of version 1 by the labels that their journal already had.

The options were decided by counterexample:

| Option | Result |
|---|---|
| The label in the reference | A relabelled copy pays again |
| Labels in the journal only | A re-sorted copy without the journal still exchanges the statuses |
| Always number by label | An unchanged copy of an earlier release's batch exchanges them |
| **Labels in the journal, and a marker that says that the batch is numbered by label** | Chosen |

Two copies can now keep different ones of two rejected equal rows, and retry both. A retry that skips an occurrence therefore counts as a version, which closes the removed row.

Labels are not on the ledger. A copy without the journal cannot tell equal rows apart if their labels were changed into another order, or if an earlier release paid them and the lines
have moved since.

**Test.** The `test_bug_209_*` in `crates/cli/tests/operations/pay_copies.rs`. With the program of 04284e4, the statuses were exchanged, and the correction was refused. The test of the retry guards the fix itself, and passes on 04284e4.

**Cost.** 32 journal bytes for each labelled row. One more statement entry for a batch that has equal rows with different labels.
