# Fuzzing

[docs/internals/testing.md](../docs/internals/testing.md) lists the targets and their oracles.

## Design

Random bytes stop at the first hash, checksum or signature. So only `peer_bytes` and `api_formats` take raw bytes, and the
other targets apply fuzzer-chosen edits to a valid encoding. `peer_signed` holds the keys of one validator of four, and runs
real replicas for the rest. With every key, a fork would be no finding.

`executors` calls all four executors in the fuzzer's process, with redirected standard streams. Child processes would give
libFuzzer no coverage feedback.

## Results (measured)

Each run took 600 s and ended without a finding. The targets shared 8 cores with builds, on a machine with a load average of
up to 90, so the counts are low. Overflow checks and debug assertions were on. The three targets that reach the most `unsafe`
code ran again under AddressSanitizer.

| Target | Executions | Covered edges | Executions under AddressSanitizer |
|---|---|---|---|
| `peer_bytes` | 793,552 | 4,999 | |
| `peer_signed` | 67,182 | 7,927 | |
| `api_formats` | 32,779,234 | 2,627 | |
| `checkpoint` | 639,535 | 1,609 | 329,376 |
| `sync_response` | 1,473,842 | 2,636 | |
| `executor_reply` | 34,556 | 826 | 10,912 |
| `data_directory` | 12,150 | 6,299 | |
| `signing_record` | 572,059 | 615 | |
| `executors` | 49,699 | 9,087 | 29,990 |

A further 420 s of `peer_signed` (58,307 executions) and `data_directory` (24,733) found nothing.

The Python model's differential runner found no mismatch with any of the four executors in 623 s: 224 seeds from 710,000, and
15,402 requests per executor.

## Findings

- **A record file with generation 2^64 − 1 and valid checksums made the next write panic** (`signing_record`, after 11,540
  executions). The write now starts a new file. The regression test is `a_record_with_the_largest_generation_can_be_replaced`.
- **A node that lost a block reports that block's unexpired transactions as `Unexpired`** (`data_directory`). The oracle was
  changed to allow it, which hid a bug that the [history checker](history-checker.md) found later. It now requires `Unknown`.
- **LeakSanitizer reported a rayon worker's queue once** (`executors`). The saved input did not reproduce it. A dropped pool
  does not join its workers, so the likely cause is a worker that was exiting. The figure above is from a run without leak detection.
  That is on again, except for the two allocations in `leak-suppressions.txt`. Two runs of 150 s each reported only those (measured).

## Limits

- `peer_signed`, `executors` and `data_directory` were still finding new coverage at the end, with inputs of at most 269, 357
  and 63 bytes. They need longer runs.
- `data_directory` does not repair checksums, so it tests damage and not forged records.
- `sync_response` calls the decoders and verification functions, but not the sync state machine.
- No target covers the mesh's framing and handshake, the admin socket or the CLI's files.
