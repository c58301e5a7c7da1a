# Bug 882: a copy with only one of several equal rows reports another label's payment as its own

**Open.** A model tester found it beside the fixes of bugs 851 and 868. The total never exceeds that of the latest file.

**How it shows.** Machine a adds invoice-1, which is rejected. Machine b never ran that version, and retries one with an equal invoice-2 above it. Only invoice-2 settles, and a reports invoice-1 as `settled`.
After b has corrected invoice-1 of two equal rows, a's retry of its single row pays what b calls invoice-2.

**Cause.** A group of one row needs no label, so it reads no pairing marker. A correction closes the highest occurrence, whichever label it replaced.

**Suggested fix.** Read the pairing marker of each settled row that the journal did not sign, and treat a closed later occurrence as `replaced`. That doubles a copy's lookups, and was not built.

**Test.** `testing/regressions/test_bug_882_*`, an expected failure.
