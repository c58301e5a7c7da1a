# Bug 502: A repeated reference makes the lookup quadratic

A model tester found it on 04284e4. One lookup of 4,096 copies of a much repeated reference aborted a node.

**Cause.** The search copied every posting of a key once for each equal row. The lookup of ids with expiry 0 did the same.

**Fix.** Both search each distinct key once, as in [bug 101](101-hidden-payment-pays-twice.md). A payment's own repeats end at three postings.

**Test.** `crates/storage/storage/tests/lookup_memory.rs`. With the fix reverted, its lookups took 2,310 MiB (measured). The test allows 64 MiB.

**Cost.** That of bug 101.
