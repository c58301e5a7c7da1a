# Replay protection

## Problem

A settlement account sends from many processes through many nodes, and resends after every timeout. It must never
pay twice, and must learn when a transfer can no longer settle. The figures here are computed from the formats.

## Options

| Option | Verdict |
|---|---|
| Sequential nonces | No window, but one delayed transfer blocks the account, and lanes reorder transfers |
| Several nonce lanes per account | Still needs coordination between senders, and grows all 40M accounts |
| Ids kept for ever | 31 GB a day at 15,000/s |
| Ids with a wall-clock expiry | A halt would expire its own backlog |
| **Ids with an expiry height, and an optional deadline** | Chosen. Heights stand still in a halt |

## Details

- The id is the expiry height and 24 bytes of hash. It fits 32 bytes, names its own bucket, and bounds the heights that a
  look-up must search. A second preimage costs 2^192. A sender can collide two of its own transfers for 2^96, which only
  makes the second one be skipped.
- A bucket is committed as a Merkle tree over groups of 256 hashes in execution order. A hash chain is cheaper, but a synced
  chunk could not be verified on arrival. A sorted tree would rehash a path per transfer.
- A write set does not repeat the added ids, because the receipts carry them. That saves 32 of about 340 stored bytes a transfer.
- Rejected transactions enter the window too. Otherwise a resend could settle after its sender was told "rejected".
