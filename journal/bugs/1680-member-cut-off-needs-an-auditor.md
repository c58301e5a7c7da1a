# 1680: a member's verified cut-off needs an auditor's token

**Open.** `qledger cutoff balances`, `holds` and `statement`, and the libraries' member snapshots, prove that no row is omitted by reading every account, slot and receipt. A member's token gets `forbidden` for those.
Its proofs of receipts from before rule version 4 also conceal its own balance, so a verified statement fails at such an entry.

No answer is wrong. The member can read the node's export, and prove each account with `cutoff balance`. [The design](../confidentiality.md#not-built) lists the possible fixes.
