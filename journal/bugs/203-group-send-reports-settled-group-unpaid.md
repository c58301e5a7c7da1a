# Bug 203: A group that has just settled is reported as a mismatch

Found on 04284e4 by a model tester. A second `group send` exited with 1 while the first settled between two of its reads.

**Cause.** Legs were looked up at different heights, and a partial set of results was taken for another group.

**Fix.** `decide_group` gives all legs one outcome. If one has settled, its whole group is read from its block and compared.

**Test.** `test_bug_203_*` in `sdk/python/tests/test_order_outcomes.py`, which failed with the programs and the SDK of 04284e4.

**Cost.** One download of a block's receipts after a partial lookup. Every leg of a mismatched group is now `Mismatch`, also an equal one.
