# Confidentiality between members

[The specification](../spec/confidentiality.md) has the rules. Figures are labelled measured, calculated or guessed.

## Problem

Every member token read everything, and filtering routes was not enough. Reading the code showed these leaks:

- A proof showed 7 other accounts, 7 other slots, or 16 keys per sealed leaf. Keys confirm guessed references, such as those of `pay` and the gateway.
- A receipt held both parties' balances, and its proof the block's salt.
- That salt derives from `accounts_root`, which every proof of an account or a supply yields.
- A submission finds receipts before it checks signatures, so an unsigned body read another member's order.

## Options

Costs are calculated, per transfer and validator.

| Option | Cost | Verdict |
|---|--:|---|
| A salted digest per account | 28 more compressions in each program, 2 µs | Rehashes 400M accounts. Siblings still show activity |
| Leaves allocated by member | 0 | Existing ids are mixed. Idle sibling leaves stay guessable |
| Receipts, and two nodes' word on freshness | 0.15 µs | No proof of keys, slots or absence |
| The client asks a third of the stake itself | 0.15 µs | A member has tokens for a few nodes, not for 107 |
| Zero-knowledge proofs | 0 | Far too slow per read (guessed) |
| **Blinded receipts, and read certificates** | 2 more compressions, 0.15 µs | Chosen. The account tree is unchanged, and a receipt needs only one node |

## What changed from the first design

| First design | Built | Why |
|---|---|---|
| A new salt from both of the parent's roots | V20's salt | The public `state_root` already confirms a guess of both. An upgraded parent has no `auxiliary_root` of version 4, which every executor would have had to compute |
| A claim names a block, and validators check that it is on their chain | A claim names a root | The client has verified that root anyway. Validators need no ledger, so pruning, lag and forks do not matter |
| The signer signs 40 roots a second | It signs one delegation per process | Reads neither wait for a remote signer nor delay its votes. The mesh has no key of its own to use instead: its TLS key is the validator key |
| Every validator merges all nodes' batches every 25 ms | One signature per query, and the asker paces its queries | One tree instead of two, and no fixed wait |
| A foreign sender is forbidden, except in a group, whose foreign legs get no lookup | A foreign sender needs its valid signature | The exception needed more for `join_member`, the issuer and resends. A leg's refusal also spreads to its group, which would have confirmed guesses |
| The payer's gateway exports proofs to the payee's | It gives a signed cancel of the decided order | The payee's client then verifies the outcome like that of any submission |
| A claim of the account count | None | A foreign account and an absent one are both `forbidden` |
| Observers ask validators directly | They can relay through one | An observer behind its operator's validator would have read no state |

The word "attestation" already has two meanings in votes and executors, so these are read certificates.

## Costs

Measured as one thread's CPU time per receipt, for 4,096 receipts, in three alternating runs on an overloaded machine with AVX-512:

| Work | ns |
|---|--:|
| The root by V22 | 251, 214, 306 |
| The root by V64 | 378, 334, 435 |
| A multiproof with one side concealed | 245, 228, 261 |

So V64 adds about 0.13 µs per transfer to the node, and the same two compressions to each executor. The calculated 0.15 µs for all three programs was too low.
A member's token also costs its entry node three account lookups per transfer, and a proved receipt has 149 bytes instead of 108. No end-to-end benchmark has compared the two kinds of token.

Among 320 equal validators (calculated), an account's proof of 1.2 KB goes to 112 of them. The pace of 32 MB/s then allows about 240 certified reads per second and node, and a certificate has 17 KB.
So `pay` needs about 4 s for the keys of 1,000 senders. A payment from one account needs one certified read, or none through a library. No run with 320 validators has checked this.

## Not built

- **A proved list of a member's accounts or holds.** Only the whole table shows that none is omitted, and sending 2 GB to a third of the stake is no option. Validators could each compute the export and sign its hash,
  which needs history, minutes of their time and a defence against peers that ask for it. So `cutoff balances`, `holds` and `statement` need an auditor's token.
- **Balances in receipts from before rule version 4.** V22 has one salt per block. A fifth kind of fact could certify them.
