# A test of the gateway, the banking rules and partial executor states

A model tester that wrote none of the code read it, and ran the programs of 61fe9b97 as separate processes, on devnets of 4 validators. Every figure is measured.

## Finds

All four are in the gateway. Each was repeated, and has a control without its trigger.

| Bug | Result | Controls that pass |
|---|---|---|
| [1553](../bugs/1553-restored-gateway-trusts-stale-node.md) | A settled id is paid again after a restore, through a stale node | An up-to-date node; an empty data directory, with one or four listed nodes |
| [1550](../bugs/1550-restored-gateway-pays-rejected-held-payment.md) | A rejected id is paid after a restore, beside its replacement | No restore; no `deadline` |
| [1551](../bugs/1551-early-return-is-rejected.md) | A valid return gets the final answer NOOR | The return waits for the payee's status |
| [1552](../bugs/1552-queue-counts-locked-credit.md) | A queued payment is rejected instead of waiting | No credit |

1550 and 1553 share a weakness: a held payment's order gets the time of its release, so a second release is a second order. Only the journal and the statement exclude it.

## Run without a find

Eight threads sent random orders for 75 s to a devnet with 40,003 funded accounts, 3 assets, 100 ms blocks and all four executors. The accounts were far apart, so that a witness rarely held a leaf by chance.
The orders were transfers, holds that expired or were posted or voided, credit limits, funds, defunds, freezes, account openings, and net and plain groups, with amounts from 0 to 2^64 − 1.
Meanwhile 4 executor processes were killed, and 9 were paused for 2 s.

All nodes ended at height 852 with one root. No node's check refused a block, and the only executor failures were the kills. The 13,546 verified statement entries of the busiest accounts added up to their balances.
The Python SDK answered 569 of 1,772 posts and voids with `OutcomeUnknown`. It does so for an inconclusive rejection (W9), but the causes were not checked one by one.

A second run of 55 s had one asset, and began under rule version 3. One executor was paused across the upgrade, and another was killed just after it. Under the same load, two validators swapped,
a member was suspended and reinstated, 2 more executors were killed and 7 paused. All nodes ended at height 538 with one root, and 6,028 entries added up.

## Read without a find

- **Witnesses.** Each kind's accounts against X14, a post whose hold is created, replaced or expired in its block, the limit on expiries, and collisions between the slot ids of holds and of credit records.
- **The node's check.** Several credit limits of one account in a block, records that change their slot, an issuer that is opened or rotates its key in the block, and a member that replaces an issuer's key.
- **Catching up.** Branch changes over several merged write sets, and the opened counts.
- **The gateway.** Two instances that send and cancel one order, kills between its steps, the sum of returns, the approver's role, XML encodings, and the pages of a statement.

## Seen in the code, and not run

- A resend may have another `UETR`. A bank that reuses an id for an otherwise equal payment gets ACSC with the new `UETR`, and pays once.
- The gateway does not compare the directory's currency and decimals with the asset of its accounts. Its manual and an error message still say that the ledger has one asset.
- The gateway's returns do not use the ledger's `returns` field, and its payments have no message hash.

## Not tested

Malformed bodies, an upgrade with open holds, PostgreSQL, two instances of one gateway, unusual XML, and witnesses of full blocks.
