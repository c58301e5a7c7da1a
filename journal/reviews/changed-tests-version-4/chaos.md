# Changed fault tests: scenarios and the history checker

Nodes admit only bodies of version 4. Every scenario's load now signs the current time instead of an expiry height. No other limit, duration or seed changed, except as listed.

## Scenarios

| Test | Change | Reason |
|---|---|---|
| `shared-bug --case version-2` | Renamed to `version-4` | It has always run the default rules |
| `shared-bug --case version-1` | The trigger enters a lane unchecked. The load starts after the halt and an upgrade, so the halt has no backlog | No node admits a transaction under version 1. The node's check, the halt and the patch are asserted as before, and `version-4` has the backlog |
| `version-2-bugs` | Bodies of version 4 with the catalog's own references, and blocks of 250 ms instead of 1 s. Two cases that admission excluded are added | The shorter blocks pay for the time of `version-4-bugs` |
| `faulty-lane --case duplicates`, `faulty-duplicator`, the `lane_flood` behavior | Rejected transfers of existing accounts replace bodies of absent senders | Version 4 skips an absent sender, so those bodies would have had no receipt and no entry in the window |
| `faulty-lane-owner` | Its body is below the floor instead of expired | Both are skipped |
| `two-gateways` | Every order has its creation time. An order with a proof of absence is replaced by a next attempt, and the debt must settle exactly once over all attempts | An order could be signed again at any age before. Now it expires after the same 16 s |
| `two-gateways` | A tenth of the orders are one lifetime old when due | No fault expired an order in three runs of 240 s, so the next attempt was never sent |
| `clearing-day` | Before the upgrade the load is refused instead of executed | O4. `testing/system/payments/test_signing_paths.py` upgrades a chain with paid bodies |
| The recorder | `too_early` and times around the floor replace `expiry_too_far` and heights around the expiry. Repeats also cancel, change the amount, or take the next second. It also looks up orders | New rules |
| The check `unresolved` | It exempts an order below the final floor and in that floor's second, only if a clock step has left the chain's time ahead | `two-gateways --short --seconds 240 --seed 4` stepped all clocks by 1 h. The floor then moved 1 ms per block, and 25 of 85,114 bodies got `too_old` for the remaining 4 minutes. docs/concepts/fault-model.md states that limit. A floor that kept its speed would pass the real time and refuse every order |

## Tests of the history checker

Both fixtures were recorded again with the commands of its README, because the checker reads only the new format.

| Test | Change | Reason |
|---|---|---|
| `test_incomplete_history_is_a_valid_refusal_after_a_lost_disk`, `test_json_history_incomplete_needs_a_unique_body_and_a_lost_disk`, `test_history_incomplete_is_invalid_for_a_body_whose_block_the_node_has_applied`, and one doctored refusal | Replaced by `test_unknown_needs_a_lost_disk` | The refusal `history_incomplete` is gone, and the checker now rejects it from any node. A node without the history answers `unknown` |
| `test_bug_1028_json_expiry_too_far_needs_an_expiry_above_the_limit` | Replaced by `test_json_refusal_of_a_time_needs_a_time_beyond_the_limit` | `too_early` replaces that refusal. Its message names no height, so the three cases about that height are gone |
| The doctored `payment_once` and `order_paid_once` that edited a gateway's `duplicate` receipt | They now copy a settled order's reference to another receipt, and `order_once` and `cancelled` are added | A repeat is skipped, so it has no receipt to edit |
