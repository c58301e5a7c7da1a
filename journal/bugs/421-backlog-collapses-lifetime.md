# Bug 421: with an empty burst pool, blocks ignore their interval

A model tester found it on 04284e4. With `window_limit` 4,194,304 and 60,000 transfers/s, 29 blocks were finalized per second, and a lifetime of 17 minutes ended in one.

**Cause.** A cut that the pool limited counted as full, and so was due at once. The pool refills per height, so each early block earned the credit for the next.

**Fix.** A block is due early only while the pool holds over 32,768 transactions (C7). That covers full cuts, omitted batches and early proposals.

**What stays.** A block of over 32,768 transactions is still early while the pool has credit, and lifetimes count heights. So a load of `r` times 32,768 per interval shortens them up to `r` times. Requiring an early block to take twice its refill would bound that, but would end high rates after minutes with the default limit (calculated), so it was rejected.

**Test.** `test_bug_421_*` in `crates/protocol/replica/tests/protocol/transaction_counts.rs` and `testing/system/consensus/test_lifetime_under_backlog.py`.

**Cost.** With an empty pool, the rate is the documented sustained one, and a backlog waits.
