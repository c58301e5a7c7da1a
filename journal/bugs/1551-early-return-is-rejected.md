# Bug 1551: a return directly after the settlement is rejected with NOOR

A model tester found it on 61fe9b97.

**How it showed** (measured). The payer gets `settled`, and the payee's bank returns the payment at once. The return gets the final answer NOOR, in 8 of 8 tries. After the payee's own status is `settled`, 8 of 8 returns settle.

**Cause.** `check_return` treats an original that its journal still has as undecided like an absent one. The payee's indexer polls every 200 ms. By the code, the original's payer has the same gap until it has journaled the decision, as after a restart.

**Fix.** While the original is undecided, nothing is journaled and the answer is `unavailable`. For an offer the request fails, and the payer repeats it.

**Test.** `test_bug_1551_*` in `testing/system/gateway/test_gateway_journal_restore.py`.
