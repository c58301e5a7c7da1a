# Compact history

## Problem

At 15,000 transfers/s a node kept about 477 bytes per transfer and wrote 550 to 590, without checkpoints. The targets are 200 and 400,
with them. An idle node of 320 validators should keep 15 GB and write 40 GB a day.

A reference was stored twice, an id beside the body that it hashes, a sender's key twice, and a balance twice. Four postings took
16 bytes each, at each of five levels.

## Options

Only the last was built. The others are computed from the formats, for 16 validators and 40M accounts.

| Option | Kept | Written, with 60 for the state | Why not |
|---|---|---|---|
| zstd or lz4 on sealed segments | about 250 | over 800 | Signatures, keys and hashes are random, and the repeats are in different files. Everything is written twice |
| Compact records that do not depend on each other | 210 to 225 | 360 | The id's hash and the sender's key stay twice |
| The same, and batches rewritten against their block once it is final | 175 | 435 | Each signature is written twice |
| **Receipts and changes derived from the stored transactions** | 190 | 345 | A damaged transaction costs its block too, and a read needs both files |

No general codec follows the encoding: about 113 of the 160 bytes in the logs are transactions' signatures and keys, and most of the
rest are batches' hashes and signatures. It was not measured.

The decoder never executes. It predicts each field and stores any difference, so a new rule version needs no new format. Each span of
transactions has a checksum in the block's record. Page checksums do not suffice: after `batches/` is lost, another batch can take the same
location, and a test without that checksum got a receipt from it.

## Results

Measured per transfer on one node of 4, with 2M accounts, 100 ms blocks and 15,000 unique payments/s for 28 s, on ext4. Three alternating
runs of 8bc805c and 4b49c3a, at a load average of 150 to 240 on 32 cores. Written bytes are each thread's `write_bytes`, so they include
files that are deleted before their writeback (74 to 80 before, 5 after). Other work between the two commits also affects the times.

| Change | Kept | Written | Thread's CPU, µs |
|---|---|---|---|
| Delta-encoded transactions, and one write per sync | 183 → 107 | 207 → 132-137 | 2.9-3.1 → 2.2-2.7 |
| Derived receipts and changes, and varint manifests | 159 → 30 | 162 → 33 | 2.3-2.4 → 2.7-2.8 |
| Delta-encoded index, and runs of one height in memory | 67 → 23 | 190 → 43 | 1.2-1.3 → 0.8-1.0 |
| The scrub, while it decoded and hashed each block | | | 0.6 → 1.0-1.2 |
| Record files written page by page | | 16 → 8 | |
| Total | 409 → 160 | 575 → 216-221 | 7.0-7.3 → 7.1-7.5 |

The commit took 8.1, 9.9 and 7.3 ms before, and 7.2, 9.1 and 8.2 ms after: no difference. The two merge levels that 28 s do not reach, and
the combined filters, add about 60 written bytes (extrapolated).

On 16 machines with 40M accounts and 70 ms blocks (7c0e84e, one run of 720,000 transfers), history took 186 bytes, and a node wrote 345 to 356
with its checkpoints. An aged node would write about 410 (extrapolated). The batch writer fell from 6.2-6.6 to 1.9-2.8 µs, and the index from 1.5
to 0.7. The commit took 6.1 ms, and 4.8 to 7.3 in four later runs, against 5.1 and 7.7 in two earlier ones.
Applying the write set takes 2.7 ms of CPU beside the sync, so it probably sets that time.

The cost is in reads of blocks that are not cached. Best of 30 over HTTP, with a warm page cache:

| Read | Before | After |
|---|---|---|
| One receipt by id | 1.0 ms | 1.4 ms |
| A block's 1,500 receipts | 1.8 ms | 2.5 ms |
| A statement entry of the busiest account | 2.7 µs | 6.4 µs |
| A statement entry of the 15th busiest | 8 µs | 30 µs |

## Payment filters over weeks

A lookup probed one filter per run. Four weeks of 100 ms blocks at 15,000/s leave 369 of the largest runs and 105 GB of filters, so
nearly every probe would read the disk. Larger runs would rewrite 26 bytes per transfer at each level. A combined filter rewrites 2.9, and leaves 6
probes of those runs (computed). Filters that do not fit in memory still cost one page read each, so about 4 per payment. That was not measured.

## Wrong guesses

- **An empty block takes 58 KB at 320 validators.** That came from the manual's "180 bytes per validator". Measured now, it takes 1.07 KB with 8 validators
  and 5.5 to 5.9 KB with 100, so 16 to 17 KB with 320 (extrapolated): 14 to 15 GB a day at 100 ms.
- **An idle node's writes are its blocks.** With 100 validators it dirtied 277 KB per block, 258 of them in the signing record. The file had been
  created with one write, so Linux cached it as one folio and charged all of it to each later write. Writing page by page left 37 KB. The
  disk itself was not measured, and may have received only the changed blocks.
- **Encoding is nearly free.** On tmpfs at 40,000/s, it added 0.45 µs per transfer to the commit thread, mostly in a hash table of 40-byte entries
  and in hashing ids. The table now holds indexes.
- **The scrub can decode every block.** On 16 machines it then took 2.8 to 4.7 µs per transfer, against 2 to 3. It now verifies checksums, and decodes
  a sixteenth of the blocks and each one with a damaged batch. The gain was not measured.

## An idle node of 320 validators

The goals are 38 KB written and 14.5 KB kept per block, at 12 blocks/s. `cargo run --release -p qledger-storage --example measure_idle -- 230` runs a real signer
and ledger for 1,100 empty blocks on ext4, with one checkpoint. On a local network of 100 validators, certificates had 67 to 82 voters, and 71 on average,
so each quorum here forms with 230. Bytes per block, measured as `write_bytes`, with each row including those above it:

| Change | Signer writes | Ledger writes | Kept |
|---|--:|--:|--:|
| 604e341 | 57,396 | 21,321 | 16,581 |
| A locked signer omits its parent's signatures | 41,030 | 21,276 | 16,581 |
| A certificate omits the voters that it does not need, which leaves 215 | 32,786 | 20,327 | 15,561 |
| Voters as a bitmap, and the lanes' sequence numbers in every 16th manifest | 32,786 | 19,463 | 14,656 |

`proposals` adds one page per block: 4,683 bytes on the 100 validators. So a day takes 59 GB of writes instead of 86, and keeps 15.2 GB instead of 17.2
(extrapolated). Once every lane has been used, the last row saves up to 600 bytes more (computed).

| What remains | Written | Kept |
|---|--:|--:|
| The block's 215 signatures | 13,760 | 13,760 |
| Its header, proposal, voters, manifest and checksums | 900 | 900 |
| The log's last page, which each sync writes again; the checkpoint's head | 4,800 | |
| The signing record at the prevote, with the parent's certificate | 16,384 | |
| The signing record at the precommit, with the lock | 16,384 | |
| `proposals` | 4,700 | |

Three certificates alone exceed the goal for writes. The lock's proves a statement (G8). The parent's lets a validator whose newest block is damaged finalize it again,
which matters if no other node saw that certificate: its signer has left the height, and the quorum may need it. Without it a day would still take 46 GB.

The guess was that certificates hold nearly 90% of the validators, for Q3. They held 71%, because cross-checks attest from the first block. The trimming keeps every
implementation's agreement, because the replica reads it from certificates to find contradicted executors and to start standing swaps.

A run on 320 machines gave 170 GB written and 76 GB kept, from 20 s directly after a load. That is 19 and 14 MB more than its blocks explain, or about one checkpoint
of the load's last changes. It was not traced.

## The rest of a transfer

Measured on one node of 4, with 4M accounts, 70 ms blocks and 15,000 unique payments/s for 60 s. 4% of the transactions were resent copies.

| Part | Bytes per transfer |
|---|--:|
| Signature | 66.5 |
| The sender's key | 26.6 |
| The transaction's other fields | 11.1 |
| Batch headers, at 60 transactions each; manifests; block headers | 5.0 |
| Balances, entry counts and spans | 10.1 |
| The keys of recipients that sent nothing in the block, and the changes' ids | 18.8 |
| Index and payment filter | 24.0 |
| Total | 162 |

On 16 machines batches are a third of that size, and the total is 184. None of these options was kept:

| Option | Gain | Why not |
|---|---|---|
| Predict a balance and an entry count from the account's previous entry in the group (`d1e2c275`) | 1.2, measured | 90 lines for 0.7%. The guess was 5 |
| Bit-packed index pages | 3 to 5, computed | A lookup decodes a third more postings per page |
| A dictionary of the 4,096 busiest keys in each batch segment | 22 with Zipf accounts, and none with uniform ones, computed | A cold read needs the dictionary, and damage to it costs 64 MiB of history |
| Take an unchanged key from the current state | 16, computed | A block would be unreadable without the state, and without every later key replacement |
