# Bug 301

Found in 04284e4 by a model tester. A backfilling node answered a past balance and a cut-off height with another height's values.

**Cause.** Both binary searches assumed a fixed history, and neither checked its result.

**Fix.** A height is returned only if its time and the next one enclose the request. A balance needs every later block before and after the search, with none lost in between, and uses the entry that a probe returned instead of reading it again.

**Cost.** None. A race gives 410 or 503. Speed was not measured.

**Test.** `test_bug_301_*`. They failed with the fix removed.
