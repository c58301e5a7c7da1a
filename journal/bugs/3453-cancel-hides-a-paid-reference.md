# Bugs 3453 and 3454: a cancel says "nothing was paid" for a paid reference

A model tester found them in the fix of [bug 3330](3330-retry-with-another-creation-time-pays-again.md). In both, the cancel has another creation time than the payment.

| Bug | How it showed (measured) | Cause | Fix |
|---|---|---|---|
| 3453 | `cancel` exited with 0 while the node rebuilt its index | A failed search for the other settlement became an empty result | The answer then has no proofs, and the cancel is `unknown`, so the client asks another node |
| 3454 | A JSON submission got 200, with the view "nothing was paid" | An own receipt skipped the search | It gets 409 `reference_used`. The view of a JSON lookup had the same mistake, and now describes the payment |

**Tests.** `test_bug_3453_*` and `test_bug_3454_*` in `crates/node/api/tests/api/orders.rs`.

**Cost.** While that search fails, the other results of the same request have no proofs either. An unavailable archive still withholds none. A JSON cancel with the caller's own reference searches the disk.
