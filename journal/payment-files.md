# Paying a file exactly once

## Problem

A member reruns `qledger pay` after a crash, often after opening the file in a spreadsheet, which changes the bytes, the
delimiter, the row order and sometimes the values (`007` becomes `7`). The ledger removes duplicates only of the same
signed bytes, and only the client knows which bytes belong to which row.

## Options

Only the last was built; the others were rejected by counterexample, without measurement.

| Identity of a row | Fails when |
|---|---|
| The file's hash and the line number | A re-save changes the hash, so every row is paid again. |
| The line number | Sorting or inserting rows pairs them with the wrong transactions. |
| A required unique reference | Many files have none, and a spreadsheet can rewrite one into an unseen value. |
| A transaction derived from the row, without a journal | Its id includes the expiry height, which differs between runs. |
| **The parsed values, matched as a multiset against a journal** | An edited row looks new. So a journaled payment that may have settled must still be in the file, or nothing is sent. |

"Save as" defeats any journal that is found by the file's name. The first release compared a new journal with the others in its
directory. That missed a copy elsewhere, a label that a spreadsheet had rewritten, and a copy after a failed first run, and it took
next month's file for this month's. It was deleted.

## Batch ids

Under rule version 2 the reference derives from a batch id and the row's values, so the ledger recognizes a copy. An edited row still
looks new, so the batch id has to be bound to its rows. These options were also decided by counterexample.

| Binding | Fails when |
|---|---|
| The journal alone | The changed file is on another machine |
| The file's digest in every reference | One edit pays every row again |
| Two cancels, for the id and for the digest | They are not atomic, and each adds a statement entry |
| **A transfer to oneself, with the digest as its amount** | The new file shares no row and none of the 16 lowest senders with the first. It is then a different batch |

That marker was rejected, so one for every sender would have exhausted the budget for rejections. It is now a settled cancel
([creation-time.md](creation-time.md)).

Skipping the rows' lookups when no marker exists would halve a new batch's requests. It pays twice for a file that has lost its 16
lowest senders, so it was not built. A copy must also look up the successor of each rejected row, or it reports a retried row as unpaid.

A journal from the first release has no batch id, so it cannot tell a rerun from next month's equal file. It is adopted only if the
payment file's inode has not changed since the journal's last write. The fixture test found one mistake: the empty journal of a refused copy
took precedence over the journal that had paid.

## The journal's tail

Dropping a last frame that fails its checksum is the usual recovery, and is wrong here: that frame may have been synced, sent
and damaged later. The header holds a committed length instead, at the cost of a second sync per append. The test that
flips each byte found one gap in the first version: a damaged length of the last frame went unnoticed.

## Commas, quotes and truncation

Under `to,amount,reference`, the row `7,12,50 sek` is both a valid row and an amount of 12,50 without a reference.

| Option | Result |
|---|---|
| Lists of currencies and months, and the shapes of digit groups | Built, then deleted. The guess that a list could be complete was wrong: `50 sek` and `1,234,5000` passed |
| Quotes on every text that starts with a digit | Complete, but spreadsheets cannot force quotes, so numeric references would have no way through |
| **Quotes only where such a text directly follows a number** | Equally complete, because a split number always shifts digits into the next text column. A spreadsheet user moves the column |

The `csv` crate reads `"12"50` as 1250 and has no strict mode, so a strict splitter replaced it and the second reader that
located quotes. No syntax exposes truncation, hence `--total`. A total misses a truncated account id in the last column.
Requiring a final line break everywhere would refuse ordinary exports, so it is required only there.

## Measured

One run each, on a 4-validator devnet with 1M accounts and one-second blocks. The 32-core machine was shared, at a load average
of 20 to 27. The file has 1M rows from one sender, with an ordinary Ed25519 key.

| Step | Wall time | Client CPU |
|---|---|---|
| `pay --dry-run` | 0.6 s | 0.6 s |
| `pay`, until every receipt is verified | 11.5 s | 31.6 s |
| `pay` again, with nothing to send | 5.6 s | 5.5 s |
| `statement` of that sender | 5.7 s | 2.9 s |
| `audit` with `paged` | 2.4 s | 9.8 s |

The journal takes 228 bytes per row.

Those figures are for rule version 1. Under version 2, with the same shape of network and file, a test key, a build at opt-level 1 and a load
average of 15 to 25, so not comparable:

| Step | Wall time | Client CPU |
|---|---|---|
| 10 rows, three runs: one block for the marker, and one for the rows | 1.5, 2.0 and 2.0 s | 0.08 s at most |
| 1M rows | 19.9 s | 24.3 s |
| Again, with the journal | 7.0 s | 7.0 s |
| A copy, without a journal or client state | 12.9 s | 26.8 s |

That journal takes 88 bytes per row.

## Row ids and batch records

Everything above describes rule versions 2 and 3, in which a row was identified by its content. Each kind of edit needed a rule, over twenty bugs followed, and five second payments stayed open.
Version 4 requires an `id` per row, and the command shrank from 4,023 lines to about 1,300.

| Question | Options | Choice |
|---|---|---|
| Where does a machine find the rows' creation time? | From the batch's date, with a proof of absence per time slot: 144 slots a day for up to a year. One record per batch that changes by compare-and-set: a machine at attempt 3 still needs the times of attempts 1 and 2 | One immutable record per attempt. "Create if absent" is then the only operation |
| A table of its own? | A second slot table in six implementations, with checkpoints, sync and proofs | The hold table, with amount 0 as the tag |
| A journal? | A cache of settled rows saves the lookups of a rerun, and survives pruning | None. It was the source of most bugs, and a rerun that trusts it cannot notice a changed row. The cost: a rerun needs a node or archive with the batch's blocks |
| How is "no later attempt" proved? | A sorted table with proofs of absence. Always starting the next attempt uses quota on every rerun | A void of the record's id, whose rejection says whether the record exists |
| How is a row proved unpaid in an attempt that exists for others? | A lookup proves nothing while the attempt is open. A cancel looks like the user's `--cancel`, after which a correction must not be paid | A transfer of amount 0, which is rejected |
| What is a correction? | Fields that differ from the last rejection: the stale original on a second machine then counts as a correction of the correction | Fields that differ from every rejection |

A run first looks every row up, and sends nothing if a paid row has changed. Users will take line numbers as ids, and after a sort the unpaid ids would carry paid invoices.
The digest starts with the date, so that next month's file under last month's id is refused with a cause, instead of being reported as settled.

## A million rows with one honest node

`testing/system/payments/test_million_row_file.py` lists four nodes: one reports every order as expired, one as unknown, one is dead, and the last is honest. Both liars also hide the batch records.
Machine A is killed after a tenth of the rows, and B after another tenth of the corrected file. Every recipient's credit was exact in both cases, and nothing needed a fix.

**Measured** once, with four validators, 500 ms blocks and Python proxies on a shared 32-core machine. Its load average was 110 for the first column and 160 for the second, so the columns are not comparable.

| Step | Within the window | After the window (a lifetime of 40 s) |
|---|---|---|
| Rows that A and B had paid | 298,856 | 249,724 |
| C and D at once, until each has proved all 1M rows | 36.5 s | 175.2 s |
| A fifth machine, with nothing to send | 22.0 s | 63.6 s |

After the window, each unpaid row needs a proof of absence in each earlier attempt, so a run made 1.9M lookups before it sent anything. The third attempt's record shows that those took most of the 175 s.
They were not profiled.

## A batch of an earlier release with a false date

A review found that only `FILE.pay-journal` and the markers of 16 senders stopped such a batch. A user who adds the `id` column often saves the file under a new name, and a later batch of one file name has
`FILE.HASH.pay-journal`, so both journals were missed.

| Option, compared by reasoning | Result |
|---|---|
| Refuse unless a node has every block from before the upgrade | Blocks every new batch on a pruned network |
| Refuse if the sender's statement has equal payments from before the upgrade | Blocks next month's equal payroll |
| Look up the earlier reference of every row | Doubles the lookups of every new batch, for as long as the chain exists |
| **Every journal and link of that id on the machine, every sender's marker, and 256 rows** | Chosen. Each names the batch id, so none blocks a batch with a new id |

The [fault model](../docs/concepts/fault-model.md#what-a-client-cannot-verify) shows that the case without any trace has no fix, and `testing/upgrade/test_upgrade_from_c2c08686.py` asserts that it is paid.
