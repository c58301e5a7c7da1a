# Bug 417: abandoning a lost block convicts a proposer

A model tester found it on 04284e4. After the runbook's procedure, a returning validator's stored proposal convicted the proposer of the new block.

**Cause.** The procedure deleted the signing records, so the validators signed the same rounds again.

**Fix.** `node abandon-block` removes only the lock and the disputed block, and keeps the used rounds closed. No file operation can do that, because one record holds both.

**Test.** `test_bug_417_*` in `testing/regressions`, which now follows the new procedure. The original case failed again with the programs of 04284e4.

**Cost.** Step 4 of the procedure is a new command.
