# Changed fault tests: restore

No limit or workload changed, and no test was deleted. These set-ups relied on a restored or new validator that ignores its archive store, which C33 withdraws.

| Test | Change | Reason |
|---|---|---|
| Both tests of `testing/system/audit/test_audit_after_restart.py`, `test_audit_selects_the_branch_of_the_listed_nodes_or_the_trusted_header`, `test_bug_942_node_installs_no_state_of_another_branch[True]` | The store is empty while the restored validators start, and then has its objects again | They need a fork, and caused it by bug 1201. `test_restore_keeps_payments.py` has their former set-up, with the safe outcome |
| `test_bug_1169_store_outage_does_not_block_state_sync` | The outage begins after the restored node has read its store once, before its peers start | A restored validator now waits for an unreadable store: `test_only_a_restored_validator_waits_for_an_unreadable_store` |
| `test_slow_store_delays_no_local_lookup` | The mock answers a listing of the empty bucket | It answered 404, so the new validator would wait for it |
| `test_disk_replacements_after_a_day_of_store_outage_keep_the_history` | During the outage, the emptied node must follow the chain and not vote. It must vote once the store returns | It had to vote during the outage |
| `test_gap_is_reported_while_a_stopped_node_has_the_only_copy` | The outage begins once the new nodes have read the store, instead of once their API answers | A new validator would otherwise wait for it |
