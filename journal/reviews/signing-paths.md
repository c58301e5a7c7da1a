# Review: every path that signs a transaction

Model-written, by a reviewer that wrote none of the clients. The question: can one order be debited twice, or be reported as unpaid after it was paid?
The scenario is `pytest testing/signing`. It records each attempt's requests, signed bytes and output in `attempts.jsonl`, and counts the debits in each
sender's verified statement. [hidden-rejections.md](../hidden-rejections.md) has the options behind K25 and K26.

## Paths

The list comes from every call of `sign`, `try_sign` and `sign_bulk` on a transaction body. K17 has one implementation per language: `check_references` in Rust,
and `ReferenceChecker.check_orders` in Python.

| Path | What prevents a second debit | In the scenario |
|---|---|---|
| `transfer`, `hold create`, `account open` | K17, in `sign_action` | Every fault |
| `fund`, `defund`, `hold post` | The same | A lying and a dead node |
| `hold void`; `account rotate-key`, `join`, `freeze`, `unfreeze`, `replace-key` | The same. They debit nothing | No |
| `hold post` or `void` without a reference | A hold is released once | No |
| `cancel` | K17 | Every fault |
| `transfer --resend`, `submit_transaction(s)` | The same bytes, looked up first if consensus does not protect them (K26). After their expiry, a cancel by K17 | A lying and a dead node |
| `pay`: rows, `--retry-rejected`, corrections, `--cancel` | K17, K22, K23 and K25, in `decide_generations` | Every fault, lost and stale journals, races. Not `--cancel` |
| `pay`: journaled bytes of version 1 | K26, in `check_unique_retries` | Lost, stale and interrupted copies |
| `pay`: markers and fences | K17. They debit nothing | With the rows |
| `group send`; `group prepare`, `sign`, `submit` | K17 for each leg. Extensions share its payment ids and bound | Every fault, with one leg |
| `bench`, `devnet --demo` | New orders, with test keys | No |
| Rust `send_payment(s)`, `cancel_payment(s)`, `decide_payments`, `send_group`, `prepare_group`, `check_group` | K17 | Through the commands |
| Rust `sign_transaction`, `build_new_body`; Python `sign_transactions` | A random reference: each call is a new order | No |
| Python `send_payment` (also coalesced), `send_payments`, `cancel_payment`, `Client.sign_transaction`, `send_group`, `prepare_group`, `sign_group` | K17 | Every fault |
| Python `cancel_transaction` | K17, with the transaction's bound | After a settlement of version 1 |
| Python's split of a bulk | It signs the same bodies again | No |
| Offline: `group sign --unused-through`, Rust `build_body`, Python `sign_transaction` and `Group.sign_legs` | The caller's `unused_through`, and the entry node's lookup | `sign_transaction`, as plain HTTP |
| Plain HTTP | The same | Signed again after the window, at a node with the history |

"Every fault" is a retry after an 8 s window, from a client without state, with and without a creation time. The listed nodes are a lying one
beside an honest, dead, slow or pruned one; one that also withholds statements beside a dead one; and a pruned one alone. `transfer`, both cancels,
`send_payment` and `Client.sign_transaction` also retry a payment of rule version 1. With `QLEDGER_PREVIOUS_PROGRAM`, the client of d329190 pays
one file before the upgrade, and journals another without sending it.

A proxy in front of an honest node would prove little, because that node's entry lookup masks a client's error. The lying proxy therefore
submits through a node that has pruned the first result. A positive control lists only that proxy, and must get two debits.

## Second debits that remain

A to C need a chain that ran an earlier release, and the [fault model](../../docs/concepts/fault-model.md#what-a-client-cannot-verify) states them. The
[API guide](../../docs/reference/api.md#unique-payments) states D. None of these designs is in the code.

| | Who pays twice | What would close it | Its cost |
|---|---|---|---|
| A | An order without a bound, within 1,024 blocks of the upgrade, whose body of version 1 a running node holds. That includes bytes that another machine resends during the retry | Bodies of version 1 check and consume the payment id | A new rule version in four executors |
| | | Or every client waits for the 1,024 heights, and proposers ignore the block interval during them | The wait is 1,024 rounds instead of 17 minutes. A program with a shorter timeout must retry |
| B | The same with a creation time up to 60 s after the upgrade, whose bound K26 drops. K16 allows that much skew, and an earlier client can sign after the time of the last block of version 1. Reproduced in both languages | Delete that exception. A trial passed the scenario | New orders with a creation time in that minute wait 1,024 blocks. No program of d329190 has one |
| C | d329190 paid one version of a file. A copy without the journal runs another version, of which no row has settled. One node hides the rejected marker, and the other is down. Reproduced with d329190 | Require every listed node, or a recent creation time, for a batch without a settled marker | New batches of existing programs stop while a node is down |
| D | Plain HTTP that signs again with a new `unused_through`, after the entry node's local history. Reproduced with `local_seconds = 1` | The entry lookup searches the archive too | Admission waits for the archive |

A and B end for one account if it rotates its key before the retry, because the held body then gets `wrong_key`.

## Findings that were fixed

Each was reproduced on real processes, and is a case in `version_1_bodies.py`, except the last, which is in `test_signing_paths.py`. The first three have one cause:
K17 and K26 guarded only signing, but sending stored bytes pays too.

| Steps | Result | Rule now |
|---|---|---|
| A journal has a row of version 1 that reached no node. A copy with a lost or stale journal pays the file, and the first machine runs again. All nodes are honest | Two debits, and "nothing was sent" | K26 |
| The copy only journals its retry, and resumes after the first machine has paid. The first fix missed this | Two debits | K23 |
| A lying node gets stored bytes of version 1 after their unique retry, or an offline retry with a correct `unused_through` from before the upgrade | Two debits | K26 |
| A body of version 1 settles after the upgrade. Python signs the order again, and passes that to `cancel_transaction` | `Cancelled` | It resolves such bytes first |
| A node shows a cancel, and hides a settlement of version 1 with that reference. The other node is down | "nothing was paid" | K17, step 4 |
| `transfer --resend` of expired bytes of version 1, whose retry has settled | "will never settle" | K19 |
| `pay` with a recent creation time and a stale journal. A node hides the generation that paid, and the other is down | `rejected` | K22 |

`group submit` could report an expiry from a statement that it read before the last extension became unexecutable. That was found and fixed by reading, and has no test.

## What held

- **K25.** Eleven races of two machines give one debit each (`row_races.py`). No counterexample was found with a late marker, several generations or a hidden fence.
- **No lookup for a cancel or a group signature with a creation time.** A covered bound is never below the upgrade, so consensus sees every result after it.
- **An index rebuild** (measured once, outside the scenario). d329190 stored four payments and 200,000 others. This build then started on that data, and again
  without its index, while plain HTTP repeated the four. Every answer was `syncing`, `overloaded` or the first result.
- **An archive outage** (the same). Six paths retried archived payments, with and without a creation time. None signed, and all got the first result once the
  archive was back.

## Cost and availability

With a creation time that the window covers, a payment or cancel makes one submission and no lookup before it. A new process also reads headers. `pay` looks up by design
(K22), and `hold create` looks up the hold's state afterwards.

Without a creation time, the 12 paths in `PAYING_PATHS` settle beside a dead node. So did every command of d329190's member guide and the first example of its Python
README, beside a paused node and a killed one (measured once). Such programs stop while a listed node is down in three cases:

- For 1,024 blocks after the upgrade (K26).
- For an unpaid row of a batch that is older than the window (K25).
- For `--retry-rejected` on a batch that d329190 began, whose marker is no bound.
