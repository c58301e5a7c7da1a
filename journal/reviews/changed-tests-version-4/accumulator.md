# Changed tests of ancestry

Uncompared heads, witnesses and the repeated check of a trusted header are withdrawn. A proof of ancestry now finds each fork at once, also where the old tests accepted a later detection.
`ancestry` is `testing/system/recovery/test_client_ancestry.py`, and `pruning` is `test_ancestry_after_pruning.py` beside it. Their chains have rule version 4 instead of 2:
before the upgrade, a fork below heights that no node serves is no longer remembered for a later survey (see the fault model).

| Deleted or changed | Its user's scenario | Now |
|---|---|---|
| `test_bug_{1100,1108,1115,1162}_*` | A stored head or trusted header of another branch, whose height is pruned or in an unavailable archive; the recovery from the conflict | `ancestry`: `test_stored_head_is_not_replaced_*` requires the conflict in the first read, and that one step ends it |
| `test_bug_1108_pruned_height_is_requested_once`, `test_bug_1115_uncertified_*` | Requests for uncompared heads and for a recorded trusted header | No such request exists |
| `test_bug_{1158,1159}_*` | A trusted header, with nodes of both branches and a stored head of the other one | `ancestry`: `test_answer_descends_*` |
| `test_bug_1160_*` | The only URL moves to another branch between surveys | `ancestry`: `test_running_client_does_not_follow_*` refuses the very next read |
| `test_bug_1177_*` | A higher trusted header of another branch | `ancestry`: `test_higher_trusted_header_*` |
| `test_bug_1178_*` | Concurrent processes on two branches, in both orders | `ancestry`: `test_concurrent_processes_*` |
| `test_bug_1136_*`, the expected failure with two lying nodes | A majority of another history, and a silent honest node | Inherent without a later header. `ancestry`: `test_trusted_header_excludes_*` has one. The other cases stay |
| `test_bug_{521,1077,1161,1176,1182}_*` | An idle client whose trusted header and head are pruned, with a slow or lagging node or an outage | `pruning`: `test_idle_client_*`, with the shortest timeouts of those tests and the longest delay |
| `test_bug_1180_*` | The first `verify` at a latency of 2.2 s | `pruning`: `test_first_verify_*` |
| `test_bug_{1181,1184}_*` | In a halt, a node contradicts the trusted header and stops | `recovery/test_contradiction_in_halt.py`, with 1184's timing. The case in which the node keeps running is in `test_confirmation_of_abandoned_branch.py` |
| `test_bug_{855,942,1037,1117,1140_1141,1163}_*` | | Moved to `testing/system`, without their expected failures |
| `api/client_state.rs`: `test_bug_1129_*` | A survey fails at a node of another branch | The node refuses the proof instead of the block. The later head must now not be stored at all |
| `api/client_former_keys.rs`: `forged_block_inside_*`, `former_keys_cannot_settle_*` | One node serves a block of retired keys | It is refused without a witness, and the honest node answers |
| `test_sdk_state.py`: `test_forged_block_inside_*` | The same | With and without an accumulator. Without one, a block beyond the hash chain is unlinked |
| `test_sdk_state.py`: `test_bug_1077_*`, `test_bug_519_*` | An outage beside a fork; one node of two answers | A conflict instead of a timeout; no witness limit to patch |
| `test_bug_1097_*`, `test_bug_1149_refusal_*` | `audit` and `verify` of the true branch below a gap, or with a stopped node | They expected a refusal, because nothing linked the block. The proof does, so both pass |
| `operations/client_state.rs`: `history_of_former_keys_*` | `verify` of a receipt that retired keys forged | It still fails, but no longer saves a conflict that fails the next command |
| `test_bug_{1039,1098,1122}_*`, with pruned nodes | `audit` of an abandoned branch | It still fails, and now names the discarded block. The common heights 1 to 5 pass by their proof |
| `test_bug_904_*` | A trusted header of replaced keys, from one node | No witness limit to patch |
