# Review of the archive

A model-written review of `crates/storage/archive` and `crates/storage/storage/src/ledger/remote.rs` at `604e341`, by a reviewer that wrote neither. It compares them with
[the specification](../../spec/archive.md), and with the source and documentation of `object_store` 0.14.3. It found no wrong answer, and one way to lose data.

## Findings

The first five findings were reproduced by their tests before the fix. The last four rest on reading, and their figures are computed. Their tests came later,
and fail when the fix is reverted.

| Severity | Finding | Fix | Test |
|---|---|---|---|
| High | **Transactions were pruned without being archived.** After an hour of stalled backfill, a block is archived without its batches. If they arrived later, pruning deleted them | The check before pruning treats such a pack as damaged, so the volume is uploaded again | `batches_that_arrive_after_the_upload_are_archived_before_pruning` |
| High | **A slow store occupied the workers** that also prove new receipts and serve statements, streams and exports | Each read runs without the archive first, and again on separate threads if it needed it | `local_block_is_served_while_archive_reads_wait` |
| High | **A ranged response had no size limit.** `GetResult::bytes` compares the length only after it has collected the body, so a faulty server could exhaust the node's memory | The read stops at the requested length | `response_is_not_read_beyond_its_range` |
| Medium | **A failing checkpoint upload stopped all archiving,** and each retry sent the whole state again. So did an unreadable volume | The three jobs run independently, and a checkpoint is retried after 5 minutes | `failing_checkpoint_upload_does_not_stop_pruning` |
| Medium | **One truncated object suspended every read for 15 s.** The library reports an invalid range as a generic error, which counted as an outage | After such an error, the size tells damage from an outage | `truncated_object_fails_only_the_reads_that_need_it` |
| Medium | **Each segment rewrote the whole catalog twice:** 30 GB a day after one year of 12 blocks/s. Each block also walked all volumes, and each read copied them | Writes become rarer as the catalog grows. Heights are cached, and volumes found by binary search | `catalog_of_128_volumes_is_written_for_every_third_segment` (the writes only) |
| Medium | **`lists/` gained 16,000 files a day** at that rate, and an ext4 directory holds about 8 million. An audit listed every segment to find the last | Directories of 2^20 heights | `packs_and_lists_start_a_new_directory_after_group_heights` |
| Low | An `https` endpoint could redirect an upload to `http`, because `allow_http` was always set in the client | It is set only for an `http` endpoint | `client_of_an_https_endpoint_does_not_allow_http` (the option; no redirect is sent) |
| Low | The name of a catalog backup showed only its last volume. In a shared bucket, the last one could be that of a node without the early history | The name spans all released volumes | `name_of_a_catalog_backup_spans_all_released_volumes` |

## Open

- The statement of an account with few entries, and an old reference, need a scan of every volume, over [several requests](../archive.md#searching-seven-years).
- A block that lacks one batch is archived with none.
- Nothing reads an object again after its volume is pruned, so its durability is the store's.
- Packs are uploaded one at a time. At 1 MiB each and 110 ms for the write and both reads, that sustains 60,000 transfers/s.

## Checked, without a finding

`with_fsync` syncs the file and its directory. With both keys set, the client asks no other source of credentials. Responses are not decompressed, and listings
follow every page. The release is durable before the retention floor moves, and the floor stops at any stored block that is not released. A failed search narrows
`known_from` or is an error, and never yields `expired`.
