# Independent review

A model that wrote none of the code read it against `spec/`. Sizes below are calculated from the limits, not measured.

Read: `types`, `quorum`, `registry`, `consensus`, `mempool`, `replica`, and the paths of `storage`, `node`, `execution`, `sync`,
`state`, `network`, `api`, `client` and `qledger pay` that take untrusted input or decide durability. Also read: Borsh's allocation limits,
rustls's raw-key verification, and the ZIP-215 criteria that the batch verifier documents. Not read: the executors, and the curve
arithmetic of either signature library. The review found no way to
finalize two values, to lose a confirmed block, to make an honest node answer a wrong `expired`, or to cause a panic remotely.

## Fixed

Each test failed before its fix, except where noted.

| Finding | Fix | Test |
|---|---|---|
| Two lying nodes could report a settled transfer as `expired`, and `pay` then paid it again | Both clients prove expiry by default; the timeout applies to each block of the proof | `false_expiry_is_not_believed` |
| One batch without a parent stayed for ever, and stopped pruning of the batch log | C30 | `stale_batches.rs` |
| A proposer could store any number of forks beyond its lane's quota while its block was fetched | Only the requested hash chain is exempt | `resource_limits.rs` |
| A status or batch could cause a free walk through 65,536 detached batches | The walk is charged to the sender | `resource_limits.rs` |
| An observer's false height made a validator buffer eight unverified 128 MiB responses, and delayed real fetches by a second | A validator asks an observer for one height, and that request delays no other | `resource_limits.rs` |
| A block response's operations took about ten times their size when decoded | List lengths are checked first | `list_limits.rs` |
| Votes and statuses had no rate limit, so one peer could occupy the replica thread and starve the lanes | Backpressure at 1,000 control messages per second for each validator, and for all observers together | Unit test of the limiter only; the flood was not reproduced |
| One operator could start an epoch in every block, and every client must verify each epoch | A sequence limit that grows with the height | `rules.rs`; written with the fix |
| `qledger transfer` printed an unproved refusal as final | It says when a new transaction is safe | None |

## Not fixed

- **A validator can fill every block.** Lanes have a backlog quota but no rate quota, and transactions of unknown keys get
  receipts. Full blocks for 1,024 heights put 537 million ids into the replay window: 12.9 GB in the node and in each executor.
  The remedy today is to remove the validator. A fix needs a policy for lane rates, since overloaded nodes forward to other lanes.
- **A proof of expiry is large:** 104 bytes for each transaction of 1,024 blocks, or 1.6 GB at 15,000 transfers per second, and it
  needs a node that holds those blocks. Storing each expired bucket's root and hashes would allow a short proof of absence.
- **Slow readers hold request permits.** One validator can hold 16 of a node's 32, so two can deny block fetches and state sync
  to the rest. One stranger can hold all observer permits and sessions.
- **Work within the rate limit.** A validator with 64 former keys can cause 65 signature checks with each proposal for a past height.
- **An observer node** still buffers up to eight unverified responses from another observer.
- **Refusals have no proof.** Two lying nodes can refuse a transaction and still forward it. `pay` waits for its expiry.
- **Former memberships.** A client that has not seen the end of an epoch accepts any height that the epoch's keys sign.
