# Bug 202: `wrong_key` is reported as an order's final result

Found on 04284e4 by a model tester. After a key rotation in the same block, `transfer --reference` exited with 1, and the order then
settled.

**Cause.** Each caller derived the outcome from its own signing, and most excluded only `duplicate`.

**Fix.** `decide_outcome`, one function in each language, gives no result for a receipt that consumed no reference. Views, also the API's,
resolve such a receipt to the reference's result or are `unknown`.

**Test.** `test_bug_202_*` in `sdk/python/tests/test_order_outcomes.py`, which failed with the programs and the SDK of 04284e4. Both
languages pass `spec/outcome-vectors.json`.

**Cost.** Such an order needs a retry or a cancel to be decided.
