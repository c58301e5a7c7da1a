# The banking rules of version 4

A member bank could settle on the ledger, and still not use it: one currency, no credit, no offsetting, no link from a payment to its message or from a return to its payment, and accounts that no
member answered for. [V52 to V63](../spec/execution-4-banking.md) add those. The main job (400M accounts, 100,000/s) fixed the budget: 48 bytes per account, 112 per body, 104 per receipt, no state per
payment beyond its window hash, and no further lookup in a plain transfer. Four executors implement each rule separately, so the option that added least to them usually won.

The options were compared on paper, and only the chosen ones were built. Sizes follow from the formats. No speed was measured for this file.

## Where an account's asset is

| Option | Result |
|---|---|
| 8 bits of the entry count | The remaining 40 bits wrap after 127 days if one account has all 100,000/s |
| Bits of `attributes` | None is free |
| An id range per asset | Ids are indexes of one list, so a range needs a size in advance |
| **5 bits for the asset and 1 for credit** | 32 assets. The 42-bit count lasts 1.4 years at that rate, and 28 years for an account with 5% of it. A wrap would restart that account's statement numbers |

The node's check first read those bits under every rule version. A vector of version 2, whose 48-bit count wraps, then looked like a change of the asset.

## Each asset's supply

| Option | Result |
|---|---|
| One supply for all assets | No executor changes. But one issuer could use up the bound of 2^64, and the reported supply would add euros to yen |
| An array in the auxiliary root | New formats for the summary, checkpoint, manifest, history and proofs |
| **A record in the hold table, and the old field for asset 0** | Write sets, checkpoints, sync and slot proofs carry it unchanged. The absence of a record has no proof, so a client then reads the whole table |

## Credit

| Option | Result |
|---|---|
| Signed balances | Every receipt, statement and client has an unsigned one |
| Draw on demand, and repay from incoming money | Every credit to an account needs a lookup, and each draw needs a receipt, or statements do not reconcile |
| Limits in the registry | Each change would need the operators' approval, and the issuer is to grant them |
| **Add the limit to the balance** | Conservation, holds and statements are unchanged. Only a sender whose `has_credit` bit is set looks a record up |

A lowered limit was the hard case. Rejecting it without funds lets a member refuse by keeping its balance at 0. Taking only what is there lets it spend the next incoming payment. So the record keeps `granted` beside `limit`,
and the difference is locked. That equals a signed position with a limit.

The first design set the bit only while something was locked, which saves the lookup for accounts within their limit. It was dropped: with a bit for every record, an account's proof shows whether it has credit, so a node cannot hide it, and an expiry needs
neither a transaction nor a receipt.

## Net groups

| Option | Result |
|---|---|
| Legs in order, with one check at the end | Negative balances in receipts and statements |
| Final balances in every leg's receipt | An entry no longer follows from the one before it |
| Every group is net | One mechanism, but it changes the entries and rejections of released groups |
| **A flag; all credits, then all debits** | No balance is negative. A transient sum can overflow, so status 8 occurs again. An account's entries are not in receipt order |

That last cost was underestimated. Statements are indexed by entry number and looked unaffected, but the search of a block that is not yet indexed returned postings in receipt order, which would have ended a statement at a false gap. Past balances,
member exports, `bench` and the history checker also took an account's first or last receipt for its first or last entry. `visit_entries` now gives the order.

## Messages and returns

A transfer has 28 spare bytes, a hold 20 and a leg none.

| Option | Result |
|---|---|
| A return names its payment's id or order | 32 or 24 bytes, so it could not also commit to its own message |
| It names the payee's entry number | Consensus could check the range, but the payer need not see the payee's entry counts |
| **It names the receipt's height and index, in 8 bytes** | 20 bytes remain for the hash, at the same offset as in a hold. A return stays a `transfer`, so existing programs book it |
| A further body for each leg's hash | It doubles a group, and a body without a signature over the group could be replayed to use up its key |
| **A leg's reference is derived from its hash** | No executor changes. A collision costs 2^64 instead of 2^80, and the sender must store the reference. A leg cannot be a return |

The receipt has no room for the hash, but its id covers it. A retry with another hash is "reference used". A retry without one matches by recipient and amount, so plain lookups still need no body.

## The perimeter and suspension

| Option | Result |
|---|---|
| Always closed under version 4 | An upgrade would stop every account without a member, which is every genesis account |
| Closed once a member exists | The released guide registers a member and then pays from other accounts |
| New accounts inherit their opener's member | Accounts without a member could still open more |
| **A setting that the operators approve** | The existing admission bit decides. A chain starts open, and the guide says to close it before going live |

Suspension needed no new field: a member without an account was already called suspended. It stops debits only, so that the member can still receive returns and repay credit.
