# Bug 409: checkpoint damage is blamed on the executor

A model tester found it on 04284e4. One flipped bit in a whole checkpoint file marked a correct executor as contradicted.

**Cause.** The executor read the file without a checksum, and any wrong root counted as a contradiction.

**Fix.** After a failed import or a wrong root, the node compares the file with the verified checkpoint, and repairs or replaces it. A contradiction needs the same wrong root from two imports of an intact file (C24), because the scrub can repair the file before the comparison.

**Test.** `testing/system/storage/test_import_of_damaged_checkpoint.py`. The network test failed with the programs of 04284e4.

**Cost.** An executor with a wrong import is reported after two imports and two verifications.
