# Exactly once after the payment window

## Problem

The state remembers a payment id for one lifetime. Release d329190 signed an older order again after any one node's denial, and each caller
chose what to look up. A model-written review paid twice through a lying node beside a dead one, through a group's second sender, across
the upgrade from rule version 1, and from a stale journal. `crates/cli/tests/operations/exactly_once.rs` has these cases.

## Decisions

One function, `check_references`, now decides for every caller (K17). The rejected options fell to counterexamples, and were not measured.

| Question | Rejected | Chosen |
|---|---|---|
| How to know that a reference is unused | Ids in the state forever: 21 GB a day, calculated. A required creation time: it breaks every existing program | An optional creation time, which needs no lookup. Otherwise every listed node's denial |
| A listed node is down | Waiting: one dead node stops all payments. A majority: two listed nodes have none | One denial and the sender's statement, whose entry numbers expose a gap. Its cost grows with the account's history, which the creation time bounds |
| A marker that a statement shows | Two cancels, for the batch id and the digest: they are not atomic. The digest in the reference: a changed file cannot look it up | One cancel with the digest in `deadline_ms`. Reading it back downloads one block |
| A row whose rejections are hidden | Stopping at the first unused generation: a node hides generation 0, and the row is paid beside generation 1 | All generations, which are therefore limited to 128 |
| A rejected row is corrected | Only looking up its next generation: another copy can retry the original just afterwards | A marker consumes that generation first. It carries the corrected file's digest, so two different corrections exclude each other too |
| A batch of rule version 1, without its journal | A lookup: its references were random | A search of the statement for equal transfers. Next month's equal payroll is refused too, until it has a creation time |
| The same batch id with another sender | Searching the recipients' statements: they can show that another sender paid an equal row under this batch id, but two members may both use `payroll-01`, and nothing on the ledger says that two accounts have one owner | A record on the paying machine. Elsewhere it is another batch |
| A prepared group when the block interval is lowered | One long lifetime: it is not executable before the change. An expiry in time: it needs a new rule version | Signatures for each doubling of the lifetime, eight per leg by default. Steps of four leave heights at which none is executable |
| The proof of an expiry | Every block of the lifetime: 1.6 GB at 15,000 transfers per second, calculated. The nodes' word: a false `expired` invites a new reference | The sender's statement. It omits a rejection, which is unpaid too |

## Wrong guesses

- The window was assumed to span `max_lifetime` blocks. After the block interval is lowered it spans fewer, because removed buckets do
  not return. The client now derives its start from the epochs' ends.
- A rejected generation was assumed to stay rejected. A copy from which a node hides the rejection can settle it after the window, so
  a retry now looks up the earlier generations again.
- Blocks of rule version 1 were assumed irrelevant, because they consume no payment id. They still settle references.

`cancel` and `group sign` at first looked up even with a creation time. Consensus already decides both, and the entry node finds a settled body of version 1,
as it does for a transfer, so those lookups were removed.

`pay` looks rows up even with a creation time, in one request per node and 4,096 rows. That finds the rows that another copy has retried, and
a file that has lost its marked senders. It needs only one answer, from any node.
