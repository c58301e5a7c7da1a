# Review: every path that signs a transaction

Model-written, by a reviewer that wrote none of the clients. It then wrote the fix below.
The question: can one order be debited twice? The scenario is `pytest testing/signing`. It records each attempt's requests,
signed bytes and output in `attempts.jsonl`, and counts the debits in each sender's verified statement.

## Paths

K17 has one implementation per language: `check_references` in Rust, and `ReferenceChecker.check_orders` in Python.

| Path | What prevents a second debit | In the scenario |
|---|---|---|
| `transfer`, `hold create`, `account open` | K17, in `sign_action` | Every fault |
| `fund`, `defund`, `hold post` | The same | A lying and a dead node |
| `hold void`; `account rotate-key`, `join`, `freeze`, `unfreeze`, `replace-key` | The same. They debit nothing | No |
| `hold post` or `void` without a reference | A hold is released once | No |
| `cancel` | K17 | Every fault |
| `transfer --resend` | The same bytes, or a cancel by K17 | A lying and a dead node |
| `pay`: rows, markers, `--retry-rejected`, corrections, `--cancel` | K17, K22, K23 | Every fault, lost and stale journals, races. Not `--cancel` |
| `group send`; `group prepare`, `sign`, `submit` | K17 for each leg | Every fault, with one leg |
| `bench`, `devnet --demo` | New orders, with test keys | No |
| Rust `send_payment(s)`, `cancel_payment(s)`, `decide_payments`, `send_group`, `prepare_group`, `check_group` | K17 | Through the commands |
| Rust `sign_transaction`, `build_new_body`; Python `sign_transactions` | A random reference: each call is a new order | No |
| Rust coalescing (K24) | It signs nothing, and receives bytes that are already signed | No |
| Python `send_payment` (also coalesced), `send_payments`, `cancel_payment`, `Client.sign_transaction`, `send_group`, `prepare_group`, `sign_group` | K17 | Every fault |
| Python `cancel_transaction` | K17, as in `cancel_payment` | No |
| Python's split of a bulk | It signs the same bodies again | No |
| Offline: `group sign --unused-through`, Rust `build_body`, Python `sign_transaction` and `Group.sign_legs` | The caller's `unused_through`, and the entry node's lookup | `sign_transaction`, as plain HTTP |
| Plain HTTP | The same | Signed again after the window, at a node with the history |

"Every fault" is a retry after an 8 s window, from a client without state, with and without a creation time. The listed nodes are a lying one
beside an honest, dead, slow or pruned one; one that also withholds statements beside a dead one; and a pruned one alone. `transfer`, both cancels,
`send_payment` and `Client.sign_transaction` also retry a payment of rule version 1. With `QLEDGER_PREVIOUS_PROGRAM`, the client of d329190 pays
a file before the upgrade.

A proxy in front of an honest node would prove little, because that node's entry lookup masks a client's error. The lying proxy therefore
submits through a node that has pruned the first result. A positive control lists only that proxy, and must get two debits.

## Finding: a hidden rejection paid a row twice

1. Machine A's row is rejected. The sender is funded, and the window passes.
2. A runs `--retry-rejected`, which journals generation 1.
3. Machine B runs the file through a lying and a dead node. The statement has no generation of the row, so B signs generation 0, which settles.
4. A's generation 1 settles too.

It reproduced with a journaled retry, a concurrent retry and a concurrent correction.

| Option | Result |
|---|---|
| Look up earlier generations before resuming a journal | Leaves both concurrent cases |
| B cancels generation 1 first | Fails after two hidden rejections. Cancelling every generation takes 127 transactions per row |
| A settles a marker before each retry | B may read the statement just before that marker |
| **A statement clears no row. The batch's marker is its bound (K22)** | Chosen. Consensus then sees every rejection since the marker |

The cost: once a batch is older than the window, its unpaid rows need an answer from every listed node. New and recent batches, and paid rows, do not.

## Cost of a payment

With a creation time that the window covers, a payment made one submission and no lookup before it. `pay` looks up by design
(K22), and `hold create` looks up the hold's state afterwards. Without a creation time, the 12 paths in `PAYING_PATHS` settle beside a dead node.

## Review of that fix

Model-written, by a second reviewer. The marker's height is a valid bound only if the marker precedes every rejection. Two kinds of copy send
a marker afterwards: one from which a node hides the rejected marker of d329190, and one whose file lacks the 16 lowest senders. Five races
paid twice (`row_races.py`). The review also found that a node could show a rejection and hide the later settlement of the same reference.
[hidden-rejections.md](../hidden-rejections.md) has the fixes.
