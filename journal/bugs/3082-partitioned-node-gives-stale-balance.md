# Bug 3082: a partitioned node gives a stale balance without an error

A model tester reproduced it from a caveat of the fault model.

**How it showed** (measured). `qledger balance` ran once through a node, which was then partitioned. After a payment through the other nodes, the command printed the old balance with status 0 and no warning.

**Cause.** `min_height` has two effects: the node waits for that height, and it skips the read barrier. Both libraries sent their head as `min_height` in every request, so only the first read of a state directory was linearizable.

**Fix** (K33). A read of the current state omits `min_height`, and the client itself refuses an answer from below its head. A refusal is repeated or goes to another node, like any other failure.
Every other request sends `min_height`, even 0. That deletes the second kind of survey, and lets a new client read a receipt in a halt. A stale read must be asked for.
The same mistake made a client refuse to sign directly after an upgrade, if its node was a block behind. It now passes the barrier before it refuses.

| Option (by reasoning) | Result |
|---|---|
| A parameter that asks for the barrier beside `min_height` | Nodes of earlier releases refuse unknown parameters. The barrier already implies every final height |
| A barrier read of the header before each read | Two round trips to the node. Used only for an open hold and the supply |
| The barrier in every survey | Submissions and receipts would wait for it, and fail in a halt |
| Refuse only if the node reports `is_isolated` | A node learns that late, and never if it only lags |
| Fall back to a stale answer with a warning | Scripts read the exit status. Kept only where the result is about a final block, or the chain checks it again |

Lookups still need no barrier: they return a proved result, or say that the outcome is unknown.

**Tests.** `test_bug_3082_*` in `crates/node/api/tests/api/client_state.rs`, `test_client_with_a_head_reads_through_the_barrier`, and `testing/system/clients/test_reads_at_partitioned_node.py`.

**Cost.** Reads of the current state fail after their timeout while a third of the stake is silent, unless they allow stale answers. `verify` and `audit` then wait 10 s before they continue with a warning.
Each such read waits for one round trip between its node and the validators, and at an observer with a relay for up to 1 s. The gateway polls each account that way, so it indexes nothing in such a halt.
A submission sends no further request.
