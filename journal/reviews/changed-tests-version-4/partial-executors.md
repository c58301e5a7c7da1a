# Tests changed with partial executors and the default lifetime

Nobody but their author has checked these.

| Test | Change | Why |
|---|---|---|
| 883, no space for an import | Runs under rule version 3 as before, and under version 4 with 9M accounts | The import file of 200,000 accounts no longer reaches the file size limit |
| `the_prepared_import_file_outlives_the_start` | Deleted | No import file is prepared during a start any more |
| The guides' faulty executor, and the executor proxies | They also alter request type 13 | The node sends it under version 4 |
| 421, 710, 890, `test_rotated_lanes.py`, and the unit tests of an empty burst pool | They name the former default lifetime | Their workloads stay the same |
| `record_needs_its_body_and_stays_until_it_expires` | Its floor is no longer clamped | V41's largest step is unlimited |
| `group_names_a_later_start_and_settles_once_from_then_on` | Waits for a proved expiry instead of 120 blocks | Slow blocks let the group itself expire |
| The gateway tests' `wait_for_incoming` | Also waits while the payee has no such payment | The payer's offer may not have arrived |
| `blocked_key_delays_no_other_key_*` | Releases the key only once every call is queued | It counted 22 signatures once. Late calls are the cause by reading; 390 repetitions did not reproduce it |
