# Finding an order's outcome under rule version 4

**Problem.** A block skips a repeated or wrongly keyed body without a receipt, so a node must answer for the order instead of the transaction: with its first receipt at any age,
or with the block that sealed its key. Admission must not pay for that. The rejected options were reasoned, not built, unless a figure is given.

| Question | Rejected | Chosen |
|---|---|---|
| The index of own receipts | The reference's posting, limited to the order's heights: a sender that repeats a reference each second fills them, and a start could not load the window without decoding a lifetime of blocks. A fifth posting for every receipt: about 12 bytes more (computed) | A posting by second and id hash. A UUIDv7 of the order's own second gets no reference posting, because a lookup derives the order. So the usual transfer keeps four postings, and needs no filter entry |
| The block that sealed a key | A posting for each seal: every run or volume is searched, and idle blocks get an index. Plain bisection: 28 archived blocks for seven years | A search over the blocks' own times and cursors, with interpolation and a cache. At most 16 reads in a simulated seven years with monthly halts. The first version began in the middle, and took 28 near either end, because interpolation needs a block on each side |
| What makes an order absent | A miss in the index, which a gap or a damaged run also gives | Only the certified sealed keys. A key that is listed there and has no stored receipt is `unknown` |
| Sealed keys on disk | 24 bytes each. Elias-Fano coding, for 14.5 (computed). Deriving them from earlier receipts, which ties a block to pruned ones | One second per run, and a difference of the first two hash bytes: 15.0 bytes at 15,000 a second |
| A waiting body that a block skips | Polling the ledger after each block | Each block's shared index also lists its replaced keys, and its seal ends the wait of the keys that it covers |
| `expired` for a transaction id | Keeping it. It now means "make a new order", and another body of that order may have settled | `not_in_history` |
| Other receipts of an expired list | A search of every archived volume for each request of an expired payment file | The disk only. A single order also searches the archive, since that is where a person gives a wrong time |

**Measured** with `measure_storage 15000 79 4096`, alternately and three times each, on a shared 32-core machine with a load of 32. For c2c08686 the example was changed to store payments, and to
time the three lookups of its admission.

| Per order | c2c08686 | Now |
|---|---|---|
| Admission's lookup of a new order, with the hash of its reference | 1,634, 1,405 and 1,050 ns | 156, 132 and 132 ns |
| The index thread | 469, 446 and 412 ns | 476, 439 and 398 ns |
| A sealed order's receipt, or its absence | | 1.5 to 1.8 µs, or 1.0 to 1.4 µs |

The earlier cost grew with the number of index runs, and this one does not. The whole request path and the commit were not compared.
With 16 accounts and one key, an order takes 81.4 bytes in its batch, 22.9 in its block and 18.2 in the index.

**Left.** Without combined filters, a lookup by reference alone probes one filter for each run of 65,536 heights on the disk. Since [bug 3330](bugs/3330-retry-with-another-creation-time-pays-again.md), admission makes it for each order whose reference does not give its time.
