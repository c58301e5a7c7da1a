# Bug 993: a repeated order with a pruned result makes the other orders of its bulk unknown

It was found by reading, in both libraries. `send_payments` had two new orders, and a repeat with too high a bound, whose result the node had pruned. All three were unknown, and neither new one was paid.

**Cause.** The node refuses such a bulk with `history_incomplete`. The clients took that refusal to describe the node, and never one row.

**Fix.** After as many such refusals as there are listed nodes, each row is signed alone (K16). A bulk with a marker of `pay` stays whole, because K22 needs it in one block.

| Option, compared by reasoning | Result |
|---|---|
| The node gives only that row this refusal | The API promises one refusal for a whole bulk |
| One bulk for each sender and kind, as after other refusals | The orders usually share both |
| Sign the rows alone after the first refusal | One node that has just synced would cost every bulk 512 signatures |
| **Sign them alone once no listed node admits the bulk** | Chosen |

**Test.** `testing/system/payments/test_bulk_with_pruned_result.py` for the SDK, and `test_bug_993_*` in `crates/node/api/tests/api/units.rs`. Both failed without the fix.

**Cost** (counted). While every listed node lacks the last day, each row has its own signature.
