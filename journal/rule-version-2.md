# Rule version 2

**Problem.** Under version 1, the same payment and reference, signed one block apart, settled twice. Money could neither enter
nor leave, nothing could be frozen or reserved, and a receipt proof showed both balances and seven other payments. The ledger has
to enforce all of this, and a running network with 40M accounts has to adopt it without a late block.

Every choice below was reasoned from sizes and hash counts, not prototyped twice. Costs are calculated unless marked measured.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where do an account's member and freeze flags go? | The top 16 bits of `entry_count`. No byte of any account changes at the activation | A 64-byte account: rehashes 40M accounts in the node and every executor (0.8 to 1.8 core-seconds each), and adds 640 MB to each |
| Where does a held amount go? | It leaves the balance and lives in the hold's slot | A `held` field in the account: no space, and every transfer would pay for it |
| How are holds committed? | A second list of 48-byte slots, lowest free slot first. Its lookup, expiry order and counts are derived | A sorted Merkle map: a new structure in five programs. Buckets by expiry: a post would rewrite its bucket |
| Who is "the member" in a transaction? | An ordinary account that the registry names | A key in the registry: admission, payment ids, cancel, lookup and key rotation would each need a second path. The issuer could also consume an account's references |
| How does a body carry `unused_through`? | As a 16-bit `lifetime` below the expiry, in the reserved bytes. An expiry further than `max_lifetime` from it could never execute | A longer body: every batch, pipe and file holds 112-byte records |
| A body whose window no longer covers `unused_through` | Skipped, like an expired one | A rejection: "rejected" would read as "not paid", although an earlier copy may have settled |
| How do all senders sign a group? | Each leg holds a hash of all legs, and is signed as usual. Executors check the hash | An envelope checked by the node: the shared node would be the only guard against a split |
| What does a partial post show? | Two receipts: the release of the whole hold, then a plain transfer | One receipt: it has six spare bytes, and needs the held amount and the hold's reference (24) |
| How does a proof hide balances? | One leaf per receipt, with the balances hashed apart under a salt from the parent's `accounts_root` | No salt: a balance has few enough values to guess, and so does a neighbour's leaf. The cost is 5 SHA-256 blocks per receipt instead of 2 |
| How is the window capped? | A valid block holds at most `window_limit` divided by the window's heights | A running count: a flood can fill the window with one expiry, and then no honest transfer fits for most of a lifetime. A share of the remaining capacity avoids that, but needs the count in consensus |
| Is `max_lifetime` in heights? | The registry holds milliseconds, and heights follow from the block interval | Heights: lowering the interval would shorten every transfer's life |

## Details that follow from these

- A member's account could belong to another member, which could then replace its key. So no freeze or key replacement applies to
  an authority.
- Anyone can join a member by consent. If that counted against the quota, strangers could use it up, so one bit marks the accounts
  that the member opened itself.
- The model's author found two holes in the first draft. A stranger could join a member and fill its hold quota for ever, so holds
  count against a member only from accounts that it admitted. And a member could replace the key of an account between the operators'
  approval of it as an authority and the activation, so an authority that belongs to another member cannot act.
- A post or a void yields two receipts, and the index has 19 bits for a receipt's position. That limits a block to 245,760
  transactions and 32,768 expiries.
- `state_root` keeps its formula, with `auxiliary_root` in the position of `window_root`, so programs that verify account proofs need no change.
- Memberships, genesis documents and outputs are hashed or stored without a version field. Their second versions are marked by a
  bit or a length that version 1 could not hold, so every old hash and file stays valid.
- A payment is indexed under the id of its release receipt (expiry 0), so the index needed no third kind of key, and one search
  finds a hold and its release.
