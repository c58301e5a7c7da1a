# Review: the existing tests that branch `archive` changed

A model tester that did not write them read `main...archive` (9051126f). "Original passes" is measured: the version of `main`, with its limits, ran once on the merged programs.

| Test | Change | As strict as before? |
|---|---|---|
| `test_lookups_beside_unreadable_block.py` | Another fault: the index is deleted, and the bad sector is in empty blocks. It was a damaged run, and a batch with 1,000 payments. The limit rose from 10 s to 300 s. One 503 is asserted | **No.** The reported case is gone, and no payment lies in the unreadable block. The original passes, so keep both |
| `test_cutoff_above_unreadable_block.py` | The limit rose from 10 s to 300 s | **Not in time.** The same fault and answer. The original passes |
| `test_gap_below_recovered_volumes.py` | The limit rose from 90 s to 300 s. Pruning must resume | **Not in time,** otherwise stricter. The original passes |
| `test_restore_from_checkpoint_above_packs.py` | One start within 300 s, instead of the second of two within 30 s. Late packs are deleted. No longer extended | **Not in time,** and the second start is gone. The same scenario. The original passes |
| `test_outdated_store_copy.py` | A refusal no longer passes: the log line and the audit are required. 128 further blocks instead of 256, in 300 s instead of 60 s | Stricter in its result. It misses bug 3653 |
| `test_proposal_after_lost_base.py` | Adds `--omit` for every node, then approves and applies | Stricter. It asserts neither the base's height nor a new block, and misses bugs 3651 and 3652 |
| `test_store_with_unused_manifest.py` | Adds a start and a proposal | Stricter |
| `test_audit_of_discarded_blocks.py`, `test_proposal_with_signer_head.py` | The expected-failure mark is removed | Yes |
| `cutoff.rs`, the unit test of `search_height` | One more argument | Yes |
| `testing/simulator/src/clients.rs` | After a restart below rule version 4, no pending transaction needs a receipt | **Weaker, as the new rule requires.** Nothing there asserts that none executes, and bug 3541 has only a registry test. Its script, extended by `upgrade` and new payments, passes on the real system |

Rule 5 forbids changing a fault test's limits. The four raised limits above were not needed in these runs, at a load average of about 100.
