# Bug 3062: the SDK cannot read a statement of a busy chain over a slow link

A model tester found it in c2c08686.

**How it showed** (measured). An account has 401 entries in blocks of 30,000 transfers/s. At 10 Mbit/s, `iterate_statement` gave no entry in two attempts.

**Cause.** A page covered 16 blocks, whatever time they took. At the timeout the proved ones were discarded.

**Fix.** The requests for a page's later blocks end after half of its time, and the page returns the blocks that are proved. The same run reads all entries.
A check between blocks, as in the Rust client, would still fail if the first block takes just under half of the timeout and the second more.

**Cost.** Such a page discards the partial download of one block. One block's receipts must still arrive within the timeout.

**Test.** `test_statement_page_ends_before_its_timeout` in `sdk/python/tests/test_sdk_large_calls.py`, on an injected clock.
