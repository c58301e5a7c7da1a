# Bug 1363: a repeated `restart propose` emptied the list of discarded receipts

Found by a model tester.

**Fix.** The command refuses an output that holds an approved manifest before it writes the list.

**Test.** `test_repeated_proposal_*` in `testing/system/recovery/test_recovery_procedure.py`.
