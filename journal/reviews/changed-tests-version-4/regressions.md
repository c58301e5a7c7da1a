# Changed regression, archive and upgrade tests

Withdrawn: expiry heights, `unused_through`, denials by every node, the day's payment ids, journals, markers, and admission under rule versions 1 to 3.
Numbers name files of `testing/regressions`. Tests that are not listed changed only their options, references or id columns. "Signing paths" is
`testing/system/payments/test_signing_paths.py`, and "c2c08686" is `testing/upgrade/test_upgrade_from_c2c08686.py`.

## Deleted

| Test | Its user's scenario | Now |
|---|---|---|
| 105, and 102's retry | A withheld or settled version 1 body, and a retry | Signing paths: `test_no_order_is_debited_twice_across_the_upgrade`. The positive control of version 2 needs a client that signs under it |
| 115 after the upgrade | A freeze of one direction is refused under version 2, and then settles | The delayed freeze and the four audits moved to the file of 115. Concurrent freezes remain only through the command |
| 856 under version 2; 976's second payment | A stale node admits a retry before its read barrier | No node admits anything under those versions. 891 remains, and gets a refusal instead of status 503. 976's stale read remains |
| 908's `pay`; 954; 1172; 921 | Statement searches, added rows and journals, also with `pay` of an earlier release | Those mechanisms are gone. c2c08686 runs a real earlier batch again, with and without its journal |
| 958, 968 | Nodes tell an earlier client from a current one by its headers | The body's version tells: `test_upgrade.py` expects `old_version`, and 891 a refusal from a node that missed the upgrade |

## Changed

| Test | Before | Now |
|---|---|---|
| 101, 502, and the stale executor of 102 | Nodes admitted the earlier bodies | A faulty validator's intake does. The freeze of V29 has no member, and still causes the dispute |
| 106, 897, 912, 915, 946 | A node without the block refuses a paid order, and new ones until it has the day's ids | It never answers `pending` or `expired` for that order, the balance shows one payment, and new orders settle. 915 requires the archived receipt. 912's new order after the corrected jump is the test of 1005 |
| 211 | A retry is pending beside expired bytes | The retry expires with its order. A second case lets the lifetime end during the halt |
| 212 | Not `Expired` and then `Settled` | Both copies are `Expired` |
| 213 | A damaged sender or reference | Also a damaged creation time |
| 214 | The later cancel could be refused | It has a later time, and must settle |
| 513 | An unused reference fails while one node is broken | The order settles, and the lookup returns |
| 516 | The faulty node delays proofs by id, or lies in a JSON lookup | It delays every request with a body, or lies in each binary list |
| 616 | The second body has the first one's height | It has another second, and must be rejected |
| 708 | A retry with a **wrong** time, after the window, is not paid | **Weaker:** that is a new order now (docs/concepts/fault-model.md). The retry has the time of its UUIDv7. Signing paths has a wrong time within the window |
| 824 | The preparer names a later bound | The preparer names a later time, and `group sign` must fail |
| 863 | Under versions 2 and 3 | Under version 4 |
| 883, rotated key | Another bound gave other bytes | Another deadline does. `group submit` resends the same file |
| 903, 922 | Each block is downloaded once; a row is added | No earlier block is downloaded; a row is corrected |
| 908 | An expired group reads one statement, and finds a later cancel | It reads none. An expired order has no later cancel |
| 944 | Under version 1, a submission without a read barrier gets status 503 | It may be `pending`. The read is still refused |
| 947 | The old order's bound is pruned | Its proof of absence is. With an archiving node it is `Expired` |
| 1024 | The 60 s between a bound and a creation time | Signing and submitting with a dead node |
| 1042 | No false `expiry_too_far` during pauses | No false `too_early`, `too_old` or `expired`, with the same pauses |
| 1079, 115, 883's mismatch | Exit statuses 3, 1 and 1 | 2, 5 and 5 |
| 1123 | Bodies with a lifetime of 25 blocks of 1 s | A chain with a lifetime of 25 s |
| `test_client_timeouts.py` | `group sign`, and `sign_transaction` with a reference, fail at their timeout | They are not listed, because they need no answer |
| `test_upgrade.py` | Version 1 bodies settle under versions 2 and 3 | Nothing is signed before version 4. An independently signed body of version 4 settles |
