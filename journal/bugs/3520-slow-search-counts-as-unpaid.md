# Bug 3520: a search that times out counts as "not paid"

A model tester found it in the fix of [bug 3330](3330-retry-with-another-creation-time-pays-again.md).

**How it showed** (measured). A transfer had a generated reference, and was retried with another `--created-at` after one lifetime. With one read of a block file delayed by 2.5 s, it was paid twice in 4 of 4 runs, and `cancel` exited with 0.

**Cause.** Such an order is indexed by its key, so the search by reference used the order search. That leaves an order `Unsearched` after 2 s, which only `known_from` showed, and admission did not read that.

**Fix.** The search by reference finds those receipts on the disk in one pass, which completes or fails. The request then gets 503, and a repeat continues the search.

Failing on every `Unsearched` order was rejected by reasoning. The order search also reads each order's sealing block, so a bulk with thousands of old UUIDv7 references would have failed at every repeat. A search by reference needs no such block.

**Test.** `test_slow_read_does_not_hide_the_payment_of_a_generated_reference` in `testing/system/payments/test_repeat_with_changed_options.py`.

**Cost** (by reading). One pass covers all index runs between the request's oldest and newest UUIDv7. With an archive store, a lookup searches the disk twice for a reference that it does not find there.
