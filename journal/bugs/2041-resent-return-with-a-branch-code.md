# Bug 2041: a settled return that is resent with a branch code gets AM05

A model tester found it.

**How it showed** (measured). A pacs.004 to `BNKADEFF` settled. Its resend to `BNKADEFFXXX`, which is the same bank, got RJCT with AM05. Only the text said that it had settled.

**Cause.** `Instruction::find_difference` compared a return's `creditor.bic` with its branch code.

**Fix.** It compares the BICs without their branch codes.

**Test.** `test_bug_2041_*` in `testing/system/gateway/test_gateway_identifiers.py`.
