# Changed fault tests of the gateway

| Test | What changed | Why |
|---|---|---|
| `test_lost_or_restored_journal_pays_nothing_twice_after_the_ledger_forgets` | `start_after_entry` is 4 instead of 3 | It must omit the entry of the id `paid`. The release marker of the id `held` moves that entry from 3 to 4. No assertion changed |
| `test_restored_gateway_pays_once_through_a_stale_node` | During the partition it asserts that the gateway is not ready and answers `unavailable`. Before, it sent the payment only if the gateway was ready | Stricter: the release marker alone would pass the final assertion, so the check of the block's time had no test |
