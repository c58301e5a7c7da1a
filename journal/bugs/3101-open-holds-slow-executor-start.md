# 3101: open holds made each start slow (partly fixed)

**Found by** a model tester on c2c08686. With 6M open holds, a restarted `sharded` validator voted after 24 to 28 s: 7 to 9 s of import, and 15 to 17 s for a write set.

**Causes.**

1. `export_write_set` listed every slot of the hold table. Rule version 4 imports a partial state without a write set, so only earlier versions still had this.
2. The node hashed the table a second time and inserted each hold into its indexes, on one thread.
3. Each executor indexes the holds one by one, on one thread.

**Fix.** The write set has only the slots that changed after the checkpoint. The node builds each chunk's subtree while it verifies the checkpoint, and then its three indexes in bulk and in parallel.

| Seconds, with the report's script under rule version 4 (measured) | Verified | Replayed | Import | First vote |
|---|--:|--:|--:|--:|
| 794929cc | 36 | 3.2 | 15.3 | 57 |
| With the fix | 8.2; 3.5 | 4.6; 5.3 | 8.9; 10.8 | 24; 21 |

Other work loaded the machine unevenly, so these runs do not give the size of the gain. The script was not run under rule version 3, for which today's client cannot open its account.

**Still open.** The limit is 14 s. The import, cause 3, takes 9 to 11 s, and needs a change in each executor. A replay also still updates the node's indexes for each hold.
Only a time shows this, so it has no test that is expected to fail.

**Tests.** `test_bug_3101_exported_write_set_has_only_the_slots_that_changed_after_the_checkpoint`. `root_and_proofs_match_a_plain_list` covers a table that is built from chunks.

**Cost.** The start sorts the expiry times in temporary memory: about 40 bytes for each hold (calculated).
