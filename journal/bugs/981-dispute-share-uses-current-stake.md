# Bug 981: an earlier dispute's shares exceed 100% after a removal

A model tester found it. `status` showed 163.2% for a result. The page had the same error.

**Cause.** Both divided the stake of the dispute's height by the current total.

**Fix.** They use the total of the result's own evaluation, as `dispute` does.

**Test.** `testing/system/executors/test_dispute_shares_after_removal.py`. Without the fix it failed for both, and the page showed 100% against 25%.

**Cost.** None.
