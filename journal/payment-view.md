# One view of a payment

## Problem

`payment`, `receipt`, `verify`, the SDK and the page each turned a receipt into words. A review found eight wrong statements, such as
`settled` with the full amount for a voided hold. All had one cause: a receipt describes a transaction, and what became of the order
is in other receipts. `bench` had its own copy of the balance rules, with the same mistake.

## Choice

One pure function from a result and its related receipts to a view ([spec/payment-view.md](../spec/payment-view.md)). The node collects those
receipts from its store, the clients prove them, and the page prints the node's view. No option below was timed; sizes are calculated.

| Question | Chosen | Rejected |
|---|---|---|
| A group's other legs | Its position from the body, then the adjacent receipts. That is provably complete | Looking up the derived references (K21): a node could hide one, a later leg's reference cannot be inverted, and HTTP clients choose their own |
| A repeated post without a reference | Look the hold up before sending and after a rejection | A reference derived from the hold: one rejection, such as `debits_frozen`, would consume it for good, and earlier posts had random ones |
| `held` | A map in the node, updated with each block's hold changes. The proof does not cover it | Scanning or downloading the table for each read: up to 805 MB. A proof for each hold: it cannot show that none is omitted |
| An unfreeze in statements | A new last column, `operation` | A new value of `kind`, which no signed body has and strict parsers refuse |
| An open hold's exit status | 3, because it may still be paid | 1, which tells a script that paying again is safe |

A freeze sets both flags, and changing that needs a rule version. So `--only` reads the account first. Two commands for opposite
directions can both read before either settles. The later one then finds the earlier in the statement, and restores its flag with
another freeze. That direction is open for the blocks in between.
