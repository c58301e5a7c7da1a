# Bug 205: a signal leaves `rejected` for a paid row

A model tester found it on 04284e4. Ctrl-C ended `pay --retry-rejected` without status 3. The row settled, and the earlier result file still said `rejected`.

**Cause.** `pay` had no signal handler, and wrote the result file only at the end of a run.

**Fix.** Before its first request, a run rewrites an existing result file with only `settled` and `unknown` rows, which no later event can make false. That also covers SIGKILL, errors and the previous batch's file. SIGINT and SIGTERM write the results in the same way, and exit with 3.

**Test.** `test_bug_205_signal_leaves_no_false_status_in_the_result_file` in `crates/cli/tests/operations/pay_copies.rs`. With the program of 04284e4, the row stayed `rejected`.

**Cost.** A repeated run writes the result file twice.
