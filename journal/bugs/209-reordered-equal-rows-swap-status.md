# Bug 209: equal rows exchange their statuses

A model tester found it on 04284e4. Two rows differed only in their labels, and one was rejected. After the lines were swapped, the result file called the paid one `rejected`.

**Cause.** Equal rows were numbered by line, and the journal had no labels.

**Fix.** Row ids still depend only on the number of equal rows. The journal stores the label of each payment that it signs, and a status goes to a label only if the journal has that label or the pairing does not matter. Otherwise the equal rows are `unknown`, and are neither retried nor corrected (K22). A pairing marker lets only one of two differently sorted copies journal its labels.

| Option | Result |
|---|---|
| The label in the reference | A relabelled copy pays again |
| Number by label, and let a row keep its occurrence when an equal one is removed | The first fix, withdrawn. It guessed without the journal: a relabelled copy exchanged the statuses, and bugs 827 and 828 paid twice |
| Every copy reads each equal row's label from its marker | Not built |
| **Labels in the journal that signs, and `unknown` elsewhere** | Chosen |

**Test.** The `test_bug_209_*` in `crates/cli/tests/operations/pay_copies.rs`. Those of the re-sorted, relabelled and concurrent copies fail with the first fix. With the program of 04284e4, the statuses were exchanged.

**Cost** (counted). 16 journal bytes for each payment. One block, and one statement entry for each payment of equal rows with different labels (bug 851). If only some of them settled, no other journal, and none of an earlier release, reports or retries them. A rejected row cannot be removed or corrected once a higher occurrence has settled, as in 04284e4.

**Limit.** An earlier release reads no pairing marker. Without the journal, a file whose only equal row has another label is taken as relabelled.

[Bug 882](882-copy-with-one-equal-row-claims-other-label.md) replaced this mechanism.
