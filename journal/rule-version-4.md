# Rule version 4: exactly once as a rule of consensus

Up to version 3, consensus remembered a payment id for 1,024 s. A later retry was safe only if the client first proved, by asking every listed node, that the id was unused.
That needed trust, stopped payments while one node was down, and caused most of the client's bugs. [Version 4](../spec/execution-4.md) signs the order's creation time instead:
a retry is either remembered or below the floor. The sizes below follow from the formats. Nothing in this file was measured.

## A reference that another second has used

| Option | Result |
|---|---|
| Skip the body, and record nothing | Its own bucket lacks it, so a proof of absence calls a used reference unpaid. It could also settle once the other bucket is gone |
| Skip it without a receipt, but record it in its own bucket | The receipts no longer imply the window, so every write set needs a list of additions. The order has neither a receipt nor a proof of absence |
| **Record it, with a `duplicate` receipt** | Each receipt is exactly one addition (V45), and each key gets either a receipt or a proof of absence |

A repeat within the same second is skipped without a receipt, because its key has one. That made the replay window unnecessary: the state holds 16 bytes per payment instead of twice 24.

## The payment window at the upgrade

| Option | Result |
|---|---|
| Start the floor above the whole clock skew | No payment for 60 s |
| Keep the old window beside the new one until it expires | A second window, hash size and expiry rule in four executors, the node and the checkpoint, for ever |
| **Carry its hashes into one bucket, and pause for 5 s** | The upgrade reads the window once. Orders created up to 61 s after it get no proof of absence |

One write set cannot span the upgrade, because the carried hashes depend on the payment window at its last height. An executor that imports an earlier checkpoint follows the stored blocks, and the merge ends at the upgrade.

## Sealing

| Option | Result |
|---|---|
| Seal each bucket whole, in the block in which the floor passes it | All rows of a payment file share a second, so one block's outputs could have 2^26 keys, 1.6 GB |
| Limit the size of a bucket | One sender could fill a second, and block the others' orders |
| **A cursor over all keys, and at most 262,144 per block** | At most 6.3 MB per block. That exceeds the block limit, so the cursor always catches up |

An executor still sorts a large bucket in one block, so the node extends its timeout by 0.5 µs per hash of the largest bucket.

## Batch records

A table of their own would need another tree, change list, checkpoint section, sync chunk and expiry queue. A record fits a 48-byte slot of the hold table, which has all of these.
The cost is a digest of 10 bytes, which detects an edited file and is no security boundary. Records never change: each attempt has its own, which replaces a compare-and-set.

## The floor

| Option | Result |
|---|---|
| Block time less the lifetime | A halt longer than the lifetime expires the backlog. A clock jump strands the floor above the corrected clocks |
| A fixed step per block | Early blocks shorten the lifetime |
| Catch up at twice the running time | After a halt, an order of the backlog has half of its lifetime left |
| **Catch up at 5/4 of the running time** | It has four fifths left. A halt of 30 minutes takes two hours to make up |

One block counts for at most four intervals, or a second. While the floor lags, the window spans more than the lifetime, so `window_limit` and `MAX_OPEN_BUCKETS` force the floor up.
That can refuse an order early, and never repeats one. The lanes drop a batch that no block includes only after the floor has passed its arrival (C31).

## The node's check of the sealed keys

An omitted sealed key proves a paid order unpaid, so the node does not leave it to the executors (V51).

| Option | Result |
|---|---|
| Read and sort the bucket | Each block that seals a part of a large bucket reads all of it, before the precommit |
| Keep a sorted index | More memory per hash |
| **Compare a count and a 128-bit sum per second** | 24 bytes per second, and no read. It detects mistakes, not a chosen collision. A bucket that several blocks seal is compared only in the last, when the earlier ones are final |

## The burst pool

Version 4 implies consensus version 2, which removed the congestion rule for chains without a pool (bugs 1067 and 1113). On an upgraded chain the pool starts empty,
so the rate is the sustained one of `window_limit` until it has refilled.
