# Review of early proposals, the burst pool and compact storage

Model-written, by an instance that wrote none of the changes. It covers d329190 to 860ab96, by reading only: nothing was built or
run. It looked for forks, wrong roots or answers, lost data, permanent halts, remote panics and failed migrations.

## Findings

Both follow from checkpoints that share files. One damaged byte in a shared piece fails both kept checkpoints, and
`recover_newest_checkpoint` deletes both. d329190 fell back to the other whole file, and retention kept the blocks after it.
A peer with a state repairs either case.

| # | Failing sequence | Smallest fix |
|---|---|---|
| 1 | The newest checkpoint is above height 16,384, and no peer has a state, as with one validator. `recover_state` returns `None`, and `fetch_first_snapshot` waits without a timeout, although the whole log is local. Only a manual restart replays it | Open the ledger again if no download begins within a timeout |
| 2 | As in 1, but the log does not reach height 1, because of `retain_heights`, `archive_store` or an earlier state sync. No restart recovers the state, and the files that held all but one piece of it were deleted | Keep the damaged files until a state has opened, and document the limit. The earlier guarantee needs a second copy or parity |

`a_damaged_checkpoint_falls_back_to_the_previous_one` used to damage account data. It now damages the manifest, which is not
shared, so it no longer shows a fallback after damage to the state itself.

Both smallest fixes were made after this review, and that test damages account data again. No parity was added.

A related cost is documented in `docs/operating/storage.md`: damage to a batch now also drops the block whose receipts derive from it.

## Traced without a finding

| Area | Why it holds |
|---|---|
| G7 | The record that closes round 0 is synced before the response. After a lost record, G9 closes that round too |
| Lock adoption in recovery | G8 excludes a statement whose lock is above the proof, so a false one cannot lower or clear the lock |
| Skipped rounds | They only sign timeouts. The signer still needs a certificate to change its round |
| Burst pool | The stated count is compared with the resolved cut before any vote, and the proposer counts along the same ancestry |
| Versioned encodings | `Body` and `Progress` keep their bytes without the new value. The schedule and penalties of consensus version 1 are unchanged |
| Durable prevotes | A block is `Unresolved` until its batches are synced, and resolving a cut pins it against eviction |
| Publishing before the merge | Reads apply the unmerged deltas. Checkpoints and exports wait for the `windows` lock |
| Derived receipts | Batches are synced before their block. Deleting a batch only changes its marker, and each span has a checksum |
| Checkpoints under power loss | Parts and their names are durable before the manifest, and a start deletes unlisted parts |
| Migration | The format version is raised before any new record. Plain records and signer records of versions 1 and 2 decode. Each setting removed since d329190 or 63c837c is listed as retired |

Not read: the archive crate, the API, the index's page and run encodings, the receipt multiproof, the signer's client and server,
and most of sealing and forwarding. The specification was consulted only in excerpts.
