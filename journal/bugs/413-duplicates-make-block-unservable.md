# Bug 413: duplicates make a stored block take 12 s to read

A model tester found it on 04284e4. A joiner never obtained a block in which a lane repeated transactions in later batches, and refused every payment.

**Cause.** A receipt was derived from the last copy of its transaction, so consecutive receipts alternated between batches. The reader loaded a whole payload at each change.

**Fix.** A receipt is derived from the next copy in execution order. For blocks that are already stored, the reader loads a whole payload only at its first use, and keeps each group of rows that it needs twice. All readers of receipts share that code. A cache of the last few payloads was rejected by argument: a lane can alternate among any number of batches.

**Test.** `test_bug_413_*` in `crates/storage/storage/src` and `testing/system/sync/test_serving_block_with_duplicates.py`.

**Cost.** Reading such an old block can hold its decoded transactions in memory.
