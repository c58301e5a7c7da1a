# Bug 826: `group sign` lacks `--from`

Found on 04284e4 by a model tester. It demanded that option for a file without a `from` column.

**Cause.** Only `prepare` and `send` had it.

**Fix.** `sign` has it too.

**Test.** `test_bug_826_*` in `sdk/python/tests/test_order_outcomes.py`, which failed with the programs and the SDK of 04284e4.

**Cost.** None.
