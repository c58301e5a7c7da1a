# Test of the payments of rule version 4

A model tester read the clients, `pay`, `group`, the API's admission and lookups, and the storage's order lookups. It then ran the likeliest failures on unchanged programs, as separate processes.
No order was debited twice. Bugs 1340, 1344 and 1345 give exit status 1 where a caller could then pay a debt again.

| Bug | Trigger | Passes without it | State |
|---|---|---|---|
| [1340](../bugs/1340-second-cancel-misses-running-retry.md) | `pay --cancel` of a cancelled row, during a delayed `--retry-rejected` | With the fix, for three kinds of delay | Fixed |
| [1341](../bugs/1341-highest-recipient-id-blocks-batch.md) | Recipient 4294967295 in a file | With another unknown recipient | Fixed |
| [1342](../bugs/1342-random-reference-read-as-uuid.md) | A row reference with the bits of a UUIDv7 | With another row's reference | Fixed |
| [1343](../bugs/1343-first-attempt-within-carry-second.md) | `pay` just after the upgrade, with 4 s between blocks | With 0.5 s | Fixed |
| [1344](../bugs/1344-reused-hold-reference-gets-first-release.md) | A hold reuses a reference after one lifetime | With a new reference | Fixed |
| [1345](../bugs/1345-cancelled-group-hides-used-leg.md) | A node hides a leg that another group paid | With an honest node alone | Fixed |

`Cancelled` from one leg is true of that group, which never settles. It is wrong only as a permission to pay again, after the caller has used one reference for two groups.

## No failure

| Scenario | Result |
|---|---|
| Transfers, a hold, a group, a cancel and a file, repeated after a crash with open buckets, at a node that joined by state sync, and from an archive store after pruning | The first outcomes. A joiner without the blocks says unknown. `test_order_history.py` keeps these |
| Two transfers to different recipients and a cancel of one order, from three machines, 15 times | 10 debits and 5 cancels, each with consistent statuses |
| Two rotations of a key and a transfer at once, 3 times | One debit each. One transfer needed the new key |
| Three posts and a void at once, a post before its hold, an expired hold | As the member guide says |
| Bytes signed 66 s ahead, bytes sent after their lifetime, and a creation time in 1970 | Settled once, expired, and expired |
| The upgrade of c2c08686 while its `transfer` and its `pay` of 60,000 rows ran | The journal's 20,480 settled rows equal the debit, and the rest stay unknown. 33 paid orders were settled in the retries, lookups and cancels of both releases, also 60 s later. 3 unpaid ones stayed unknown |
| A paid file of c2c08686 with an added id column, with its own or a new `--created-at`, and a batch id in another case | Refused |
| The member guide's commands, in order | All exit with 0 |
| 61 variants of a file's encoding and layout, with `--dry-run` | 40 give the same totals, and 21 are refused with their cause. One of those is an unquoted id that starts with a digit and follows a number column |

Not run: the Rust client other than through the commands, JSON submissions, a partly sealed bucket, bugs 1344 and 1345 in the Python SDK, and an old order with a future creation time, for which c2c08686 exited with 2.
