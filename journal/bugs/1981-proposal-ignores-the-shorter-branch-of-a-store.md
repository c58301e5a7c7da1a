# Bug 1981: `restart propose` ignores the shorter branch of a store

A model tester found it.

**How it showed** (measured). After a fork, a store had one branch up to height 64, with a payment at 13, and the other up to 192. The first branch's only node was at 9.
With `--source`, the command called the store `KEPT, an ancestor of the base`, and listed no receipt. With that node as `--base`, it did not name the archived blocks 10 to 64 either. A store with only the first branch shows the payment.

**Cause.** A store's heads are only the headers of its highest height (F12).

**Fix.** A store's heads are its headers that no other one extends. The search reads each pack once, from the top down to 1,024 heights below the lowest known head.
Searching the whole store would download the whole archive during a halt. So a branch that no node has, and that ends even lower, is still not listed. Every listed node has passed it by then.

**Test.** `test_bug_1981_*` in `testing/system/recovery/test_proposal_finds_every_head.py`.
