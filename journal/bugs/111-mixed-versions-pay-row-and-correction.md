# Bug 111: mixed releases pay a row and its correction

A model tester found it on 04284e4. The current release corrected a rejected row, and `--retry-rejected` of d329190 then paid the original. The reverse order paid both too.

**Cause.** "No generation follows a marker" is a rule of the client, which d329190 does not have. Its own corrections close nothing.

**Fix.** A row's marker is now recognizable by its `deadline_ms`, and a node refuses an earlier Rust client's lookup that finds one. d329190 looks up each generation before it signs it. For the reverse order, a retry in a batch of d329190 first reads the senders' statements for a paid row of the batch that it does not know. So does every edit, because 04284e4 records no versions either.

| Option | Result |
|---|---|
| A record at which d329190 stops | None exists (read in its source). A cancel, a rejection and a mismatch each lead to the next generation, without a limit. Only a settled transfer of the row ends it |
| Nodes refuse its submissions | A row is an ordinary transfer, so that refuses every program of that release |
| Nodes refuse its lookup of any marker | The lookups of 04284e4 are the same, so every copy that it runs would stop |
| **Nodes refuse its lookup of a row's marker** | Chosen |

A correction of d329190 that changed the sender is in none of those statements, and a registered journal retried its original (2,500 paid instead of 1,250). That retry now uses the block scan of [bug 107](107-second-journal-pays-edited-row.md).

**Test.** The two `test_bug_111_*` in `crates/cli/tests/operations/pay_copies.rs` failed with the program of 04284e4: the lookup was answered, and the retry paid. `testing/regressions/test_bug_111_*` runs the program of d329190.

**Cost.** 04284e4 sends the same headers, so it also exits with 3 on the original of a corrected file. A node reads up to 16 blocks for an earlier client's lookup that finds cancels. An edit reads each sender's statement since the batch began, and computes 128 hashes for each transfer that its journal lacks.

## Open

In each remaining case d329190 signs the second payment. It is a transfer with the sender's valid signature and an unused reference, and the program stops at no record (the first option above). So only a node can stop it.

| Case | Why a node cannot |
|---|---|
| 04284e4 made the correction, under rule version 2 | Its row marker and its batch marker have the same `deadline_ms` form, and references that are hashes of the unpublished batch id. Refusing both stops every repeated run of 04284e4 |
| d329190 made the correction, or retries one that was still rejected when the original was paid | Nothing on the ledger links the two rows. A node sees the same requests as for two batches |
| A proxy adds `User-Agent` | The requests then equal those of a documented HTTP client. Requiring a new header would stop all of those |
| A node lies, or runs an earlier release | It runs no refusal, and consensus cannot distinguish a row from another transfer |

Nor can the correcting `pay` exhaust the row's generations with cancels: d329190 has no limit below 2^32. Settling the original is the second payment itself.
What remains are the refusals of every released client, which [bug 107](107-second-journal-pays-edited-row.md#with-an-earlier-release) compares.

The upgrade to rule version 3 ends the first two, because nodes then refuse every lookup of an earlier release. The first and the third are expected failures in `testing/regressions/test_bug_111_*`.

## Closed by rule version 4

Row ids and batch records replaced the mechanism, and consensus skips every body of an earlier client. See [payment-files.md](../payment-files.md#row-ids-and-batch-records).
