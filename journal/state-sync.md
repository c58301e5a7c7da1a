# State sync

## Problem

A node with an empty disk must get 40M accounts (1.9 GB) and vote within 15 s, under load or during a halt, while most of
its peers lie. Agreement among peers proves nothing, because one implementation holds 62% of stake. Peers replace their
checkpoints about once a minute, and a download over a slow link takes longer than that.

## Choice

[spec/sync.md](../spec/sync.md) has the rules. The reasons:

| Decision | Alternative (not built) | Why |
|---|---|---|
| One manifest of chunk roots, verified against the certified state root | A Merkle proof with each chunk | It is 39 KB for 40M accounts. With it a resumed download verifies its own file, so there is no progress record to keep consistent |
| Chunks are byte ranges of the checkpoint file | A separate snapshot format | A server copies from its mapping, a joiner writes in place, and the result needs no conversion |
| An offer holds a certified header and the progress | The whole chain tip | The joiner derives the tip, so no field can be left unchecked |
| Late chunks are requested again at the end | Timeouts alone | A stalling peer costs 0.5 s instead of a 10 s timeout |
| A peer's request window starts at 1 | A fixed window | A stalling peer holds one request, not six |
| Liars are suspended | Liars are banned | An honest peer with one damaged chunk looks the same, and may be the only source |
| Servers keep a checkpoint while it is read | Joiners follow the rotation | Under load nearly every chunk differs between two checkpoints, so a slow download would restart forever |
| Catch-up is chosen only after a peer supplied the valid next block | Believing a peer's oldest height | One liar could send a joiner after blocks that every honest peer has pruned |

## Measurements

Measured with `cargo run --release -p qledger-sync --example measure_sync` on a 32-core AMD EPYC virtual machine, at a load
average of about 30 from other jobs. Server and joiner share one process and use plain loopback TCP. Of five peers, one
corrupts chunks, one truncates them and one stalls. All three were named in every download. Times include the final sync
of the file, and exclude opening the state and importing it into an executor.

| Accounts | Download | Resuming a complete file |
|---|---|---|
| 4M (one run) | 0.52 s | 0.04 s |
| 40M (three runs) | 4.3, 5.6 and 6.8 s | 0.37 to 0.41 s |

## What failed

- **Choosing from old offers.** When a peer answered that it no longer had the checkpoint, the joiner moved to the highest
  of that peer's earlier offers, which was itself next to be replaced. The rotation test caught this in one of three runs
  on two cores. The test now forces that order, and the joiner asks for new offers first.
- **Waiting for a source to return.** The first version waited indefinitely for a disconnected source. One peer that
  offered a real checkpoint and left could then hold back a validator whose vote a halted chain needs. Review found this.
  A node that has a state now falls back to block catch-up.
- **A timeout per request alone.** A peer that alone offered the newest checkpoint could answer each request just within
  it: 6 chunks per 10 s, or 34 minutes for 40M accounts (calculated). A plain minimum rate would restart a download over a
  slow link forever. The node therefore leaves a slow checkpoint only for one with twice as many sources as it ever had.

## Limits

- Peers that alone offer the newest checkpoint can serve it at 16 MB/s: 130 s for 40M accounts (calculated). Each further
  key can cause one more such attempt.
- A suspended liar is tried again, at the cost of one request per suspension.
- A quorum of a former membership's keys could sign another history (Y4).

## Which checkpoint to download

A joiner took the highest offer. One peer with a shorter `checkpoint_interval`, or a faulty one, was then its only source, and could hold it
to 16 MB/s. It now prefers the highest that a third of the stake offers. Counting peers instead would let unknown keys choose the genesis checkpoint.
Putting the interval on chain was rejected: it would not bind a faulty peer, and a node's restart time is its operator's choice.
