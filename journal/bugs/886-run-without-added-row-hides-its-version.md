# Bug 886: a run without a row that 04284e4 added stops later runs from recording it

A model tester found it in the fix of bug 881.

**How it showed.** 04284e4 adds a row with a new sender, which is rejected. The current release runs the file without it. 04284e4 then pays it on another machine, and a third machine pays its edit with yet another sender (2 of 2).

**Cause.** A journal counted all its rows as recorded once it had saved any version, also rows that this version lacked.

**Fix.** The journal lists the added rows of each saved version.

**Test.** `test_bug_886_*` in `crates/cli/tests/operations/pay_copies.rs`. It fails on 07e1704.

**Cost** (counted). 20 journal bytes for each added row.
