# Bug 830: A copy of the first payment file reports a row as `rejected` and `cancelled`, although its correction has been paid

**Open.** A model tester found it on 3a4ee6e.

**How it showed.** A rejected row gets another sender and settles. Another machine runs the first version, also with `--cancel`. Its result equals that of a successful cancel, after which the guide permits paying in another way (3 of 3 runs). 04284e4 does the same.

**Cause** (by reading). `Resolution::from_outcome` (crates/cli/src/commands/pay/attempt.rs) gives a row's marker the reason `cancelled`, and only `select_payable` recognizes markers.

**Suggested fix.** Call `find_marker_deadlines` for rejected rows before the report. Give a replaced row its own reason and exit status 3, and advise running the latest version.

**Test.** `testing/regressions/test_bug_830_replaced_row_reported_as_cancelled.py`, an expected failure.
