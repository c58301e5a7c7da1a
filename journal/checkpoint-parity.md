# Checkpoint parity

## The problem

Incremental checkpoints share their files. One damaged byte invalidated both kept checkpoints, so a node with pruned or state-synced history
needed a peer or a backup. d329190 kept two whole copies, and fell back to the second.

## Options

None of the losers was built. Their costs are calculated.

| Option | Extra bytes | Survives | Why not |
|---|---|---|---|
| A second copy of each file | 100%, or 87 per transfer | Any damage to one copy | A node would write 462 bytes per transfer, against a limit of 400 |
| Parity across the files of a checkpoint | As much as the largest file | A lost file | The window part is over half of a checkpoint, and the copied or downloaded base is the whole state. Files of one stripe also expire at different times |
| Reed-Solomon within a file | 3.2% | Any 128 blocks of a segment | The stored format would be that of one library. Disks lose adjacent sectors, which interleaving handles as well |
| A trailer inside each file | 3.2%, and no second sync | The same as the next row, but no truncation | A whole checkpoint must stay an E18 file, so two mechanisms would be needed |
| **Interleaved XOR stripes in a file beside each file** | 3.2% | One block of each stripe | Kept |

## Decisions

- **A read repairs in place.** Reopening the ledger would also have repaired the file, but takes a validator out for seconds. After a repair the file is
  mapped again, because a read that faulted left a page of zeros in the mapping.
- **The scrub reads with `O_DIRECT`.** A checkpoint stays in the page cache for months, so bad sectors would otherwise collect unseen until a restart.
- **Parity is computed only from verified pieces.** The parity of a damaged file would make the scrub undo a restoration from a backup.
- **A refused block is checked twice.** The node's check reads leaves without checksums, and verifies them only after a wrong root. Once that
  verification repairs, it passes, so a single check blames the executor for the damage.

## Cost

With 20M accounts at 15,000/s, 2,036 MB of checkpoint files had 66 MB of parity (measured). That is about 3 more bytes written per transfer (calculated),
and one more sync for each file. At 200,000/s, where a checkpoint is due every 2 s, a node wrote 17 to 18 in a minute, against 18 to 30 before, and skipped
the others (measured, three runs each).

## Found on the way

A start deleted every temporary file in `checkpoints/` after it had begun to write the executors' import file there. The first import after a restart could then
fail, and was repeated after a delay with a second file. Temporary files are now deleted before anything is opened.
