# Bug 1512: the recovery procedure paid a replaced order again after a fork

Found by a model tester on 61fe9b97.

**How it showed.** An order settled on one branch, and its answer was lost. On the other branch it expired with a proof, and the member replaced it. The operators kept the first branch.
The procedure and `restart accept` told the member to look up discarded receipts and unknown outcomes, and to pay the expired ones anew. That is the replacement, so the recipient got 1,554 instead of 777.

**Cause.** Both spoke only of receipts. A proof of absence is discarded too, and the ledger does not know that two orders are for one debt.

**Fix.** Both now include proofs of absence and replaced orders. For a payment file, the procedure repeats a discarded `--cancel` first.

**Test.** `test_bug_1512_*` in `testing/system/recovery/test_restart_voids_orders.py`.
