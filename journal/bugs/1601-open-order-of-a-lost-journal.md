# Bug 1601: a resend pays twice beside an open order of a lost or restored journal

Found by reading, and documented as a limit at first. A first fix made a new journal wait for a lifetime and a minute, and left a restored one open.

**How it showed** (measured). A proxy holds a signed order back, the journal is restored from before it, and the bank resends the id. The payee got both payments in each of three cases:

| The resend has | Sequence |
|---|---|
| A later `created_at` | The first order settles and the ledger forgets it, while the resend is held back too |
| An earlier `created_at` | The resend settles and is forgotten. Then the first order arrives. The first analysis had missed this direction |
| Another currency | Both settle at once, because their senders differ. The payee's journal was restored too: otherwise it refuses the second offer |

**Cause.** A restored journal equals one whose gateway crashed at the backup, and the ledger shows nothing of an open order. The ledger excludes two orders with one reference only while it remembers the first.
Such a resend looks like a new id. So after every start, each new id needs protection, or every order must leave a trace before it is signed.

| Option, compared on paper | Verdict |
|---|---|
| Read the statement again before each attempt | Narrows the race. The signed order can still wait in a mempool |
| An order time that depends only on the id, or on a shared epoch | A time must be recent, so it must change, and two epochs overlap. It also misses another currency |
| A bound on a resend's `created_at` | The journal has lost the time to compare it with |
| Deadlines that keep each settled order in the window for longer than a resend is valid | Unsound, because `window_limit` can raise the floor early (V41). A halt would also reject every pending payment |
| Rotate the account's key at each start | The only fence for a whole account (V40). The key is the bank's, and often in a token |
| The payee's journal as a witness | Free, because the offer precedes the signature. It fails for a changed payee, a payee without a gateway, or two restores |
| A counter outside the backup, such as in shared memory, or the database's timeline | A heuristic. A reboot costs the wait, and a disk snapshot of PostgreSQL looks like a crash |
| A release marker for every payment, or one marker per batch with the journal's sequence number | Sound and simplest. It doubles the latency forever, and the second stops payments for six minutes after each restore |
| Wait for the earlier orders' expiry at every start | Sound. Every crash or upgrade would stop payments for six minutes |
| **Fence each new id until the earlier orders have expired** | Chosen. It costs a block and an entry per account for six minutes after a start, and nothing otherwise. It replaces the wait of a new journal |

**Fix.** Every connection to the journal stores a time that no earlier order exceeds. Until a proof of absence shows that the floor has passed it, a payment begins with a cancel of its own reference at that time, on each account.
A duplicate stays in the window too (V40), so from then on no earlier order can settle, and the statement shows whether one has. That needs neither a lifetime nor a moving floor.
The cancel also blocks the payment, which therefore has a second reference. Its time comes from the first settled fence, so no third reference is ever needed.

| Objection | Answer |
|---|---|
| A second restore while fences are sent | The first claim in the statement gives every journal the same sender and time |
| Claims in two currencies | All statements are read up to the fences' block. The first claim counts, and the other send gets AM05 |
| The ledger rejected the first order and forgot it | The claim has the order's time and not the fence's, so an unchanged resend expires. It then gets the first receipt |
| A running instance, or a later backup, still has the fenced order | Its duplicate or expiry is no answer if the statement has a fence. The record then follows the claim |
| A failover under running instances | Each reconnection counts as a start |
| A raised floor | It expires the fence after the orders that it guards. The payment is rejected |
| The payee has accepted the first order | The offer is unchanged. The payee looks both references up |

A statement entry has no free field, so the milliseconds of a fence's time carry the order's age in seconds. That limits the age to 997 s. A separate marker would have no limit,
but it would settle also beside a rejected first order, and two journals could then disagree.

**Cost** (measured). `gateway_load` offered 2,000 JSON payments/s for 10 s to a bank with two accounts and SQLite, with one-second blocks. The runs alternated, on 32 cores at a load average over 600, so the times are noisy.
The highest rate with fences is not measured.

| | p50 | p99 | The payer's CPU time per payment |
|---|---|---|---|
| Without fences | 0.8, 1.5, 1.1 s | 1.4, 3.9, 2.2 s | 408, 270, 312 µs |
| With fences | 2.2, 3.5, 2.8 s | 4.0, 5.2, 4.2 s | 372, 374, 404 µs |

`gateway-day` passed once with 100,000 orders, whose faults renewed the fences throughout. Of its 42 queued payments, 8 settled in net groups. The earlier run of 1,000,000 orders settled 12 of one bank's 21, with about three times as long between faults.
Whether fences make a fault end an offset more often is not measured.

**Wrong guess.** The first version took the outcome `Executed` for an order's own result. A settled leg is a `Mismatch`, so offsets stayed pending until their timeout.

A later review found that the payee's second lookup could reject a settled payment: [bug 2060](2060-payee-rejects-a-settled-payment.md).

**What remains.** Two journals that run at once, and tables that are overwritten without ending the connections, are outside the promise. An unpaid id with another `created_at` is still tried again once the ledger has forgotten it.

**Tests.** `testing/system/gateway/test_gateway_open_orders.py` has the three cases, which fail before the fix. `test_gateway_recovery.py` has the lost journal, the reconnection and the end of the fences.
