# Bug 101: Another account's transfers hide a payment

A model tester found it on 04284e4. After 16 transfers whose index key collided with an order's, every node denied that order, and its retry paid again.

**Cause.** The lookup kept a key's 16 earliest postings before it compared any receipt, and reported every height as searched. So did the archive's.

**Fix.** A search reads three postings of each key. If there may be more that matter, it reads them all, under a deadline, and caches its progress.
Until it has, a local search fails as retryable, and an archive's heights count as unsearched.

| Option, compared by reasoning | Result |
|---|---|
| Read every posting each time | Any account could make another's lookup expensive |
| Wider keys, or no repeats in the index | Needs a rebuild of every index, during which admission stops. Archived volumes never change |
| **Read every posting once** | Chosen. No format changes |

**Test.** The two `test_bug_101_*` in the storage and archive tests. With the fix reverted, the first found neither the hold nor its release from height 1,
and the second never got past a key with over 2^18 postings.

**Cost.** After each start, the first lookups of a colliding key can fail with `overloaded`. Not timed.
