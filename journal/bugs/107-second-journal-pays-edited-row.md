# Bug 107: a stale journal pays the edit of an added row

A model tester found it on 04284e4. Machine a added a row of 700 and paid it. Machine b, whose journal was one version behind, paid its edit to 750.

**Cause.** Only the first file's digest was on the ledger, so to b the edit was an addition.

**Fix.** Versions are numbered, and each takes its number with a marker before its rows are journaled (K23). A run takes the next number only if its journal holds every row of the previous version. Consensus decides between two concurrent edits.

The options were decided by counterexample:

| Option | Result |
|---|---|
| Refuse every edit | Breaks the documented correction of a rejected row |
| A sequence of versions for each sender whose rows change | Two edits that give one row different senders never meet |
| A sequence for every sender | Two concurrent edits can each win at some senders, and then neither can proceed. Each edit needs every key |
| **One sequence, at the first file's lowest sender** | Chosen. Every sender's marker has the first file's digest (bug 108), so every journal starts from that file and finds the same sequence |

**Test.** The `test_bug_107_*` in `crates/cli/tests/operations/pay_copies.rs`. With the program of 04284e4, b paid the edit, and both of two concurrent edits were paid.

**Cost.** An edit takes one more block and one more statement entry (counted, not timed), and needs the key of the first file's lowest sender. The journal has format version 3, which earlier releases refuse.

For a row that an earlier release added, see [bug 111](111-mixed-versions-pay-row-and-correction.md).

## With an earlier release

**It pays the edit.** With a journal, it looks up only the new row's reference, which no other machine can predict. So no record stops it, and that lookup resembles every other one.
After an upgrade to rule version 3, nodes refuse all batch lookups with the headers of an earlier Rust client. It then signs nothing, and exits with 3.
Under rule version 2 that refusal would stop every member's commands as soon as the nodes are upgraded, so the case remains until `qledger upgrade`. A proxy that adds `User-Agent` also defeats it.

**Open.** No exact fix of that case exists. Two machines with an earlier release run no code of this one, and a node sees the same requests for an edit as for a row of another batch, because a reference is a hash of the unpublished batch id.
If this release added the row, its marker could publish the batch id for the nodes to test every transfer against. That needs a new index in each node, does not cover a node that lies, and was not built. It is neither small nor safe:

- A marker holds 63 bits, so an id of up to 256 bytes needs up to 33 markers or a new body, and becomes public.
- An edit can change the sender, so admission would hash every transfer with every published id, occurrence and generation. Any account could publish ids to slow every node.
- The two releases sign the same body for a row. Only the request headers distinguish them, which a proxy changes, so the proxy case would remain too.

The earlier program signs that transfer, so only four parties could stop it:

| Party | Why it cannot |
|---|---|
| This release's `pay`, through a record | With a journal, the earlier program reads only the new row's reference. To occupy that, `pay` would have to cancel every possible sender, recipient and amount |
| This release's `pay`, through the journal | It has no access to the other machine. On its own machine, format version 3 already stops the earlier program |
| A node | Without that index it can only refuse every request of a kind. Refusing the earlier headers under rule version 2 stops every member's commands during the upgrade of the nodes. Refusing a proxy's too stops every documented HTTP client and SDK of 04284e4. A lying node refuses nothing |
| Consensus | The rules of version 2 are fixed by the blocks that exist. A later version could only reject every body that an earlier release can sign, which also voids all stored transactions |

So each complete fix stops all correct payments of the released clients too. `qledger upgrade` is the step at which operators choose that for the commands.

**It added the row, and the edit changes the sender.** Nothing led to that sender. The ledger indexes a transfer only by its two accounts, and an edit can change both.

| Option | Result |
|---|---|
| Read the statements of the added rows' recipients | The first fix. It missed an edit of both accounts. It also skipped a batch of rule version 3, like the shortcut that reopened [bug 880](880-earlier-pay-leaves-senders-unmarked-under-version-3.md) |
| Refuse every added row in a batch from before rule version 3 | No batch could be corrected before the upgrade, not even on one machine |
| Read every block through one `max_lifetime` after the upgrade, and the recipients' statements from there on | The second fix. It missed an edit of both accounts of a row that an earlier release added after the upgrade, through a proxy or a lying node |
| Refuse every lookup that lacks a new parameter | Stops the programs and the SDK that follow the API of 04284e4, and not a lying node |
| **Read every block since the batch began, on any chain that ran rule version 2** | Chosen, although the cost never ends on such a chain. Blocks show each sender's rejections, which bound its generations, so most transfers need one hash for each tested occurrence |

A model tester noticed that each search tested only one occurrence, and so missed an equal row that had settled after the first was rejected. They now test 8 generations of the next 16 too, which doubles the hashes for a statement's transfer (counted).
A statement shows no rejections, so some limit is necessary.
Another model tester showed that the block scan skipped only rejected occurrences, and so missed a row that had settled while the first was pending.
It now tests all 17 occurrences, which takes 17 hashes for most transfers instead of one (counted, not timed).

**Test.** `testing/regressions/test_bug_107_*`. Without the scan, the edits of both accounts were paid. The case of an earlier release that pays the edit is an expected failure.

**Cost.** Such an edit takes time in proportion to the batch's age. After about 1,200 blocks with 150,000 transfers, it took 1.34, 0.98 and 1.10 s, against 1.45, 0.44 and 0.88 s without the scan (measured alternately, over loopback, on a loaded machine).
With four blocks per round trip of 40 ms, a day of 1 s blocks takes at least 14 minutes, and at the peak rate it has 1.3 billion receipts (calculated).
Any account's row with the same batch id and no marker of another file now stops the edit, which then needs a new batch. After the upgrade, the other commands of earlier releases cannot look up a reference either.

For a batch that began after the upgrade, with a delay of 40 ms per request, an edit took 23, 33 and 48 s at ages of 1,036, 1,547 and 2,290 mostly empty blocks.
With the second fix it took 1.8, 2.8 and 3.5 s (measured alternately, on a loaded machine). A listed node must have those blocks. A genesis of rule version 3 has no such cost.

## Closed by rule version 4

Row ids and batch records replaced the mechanism, and consensus skips every body of an earlier client. See [payment-files.md](../payment-files.md#row-ids-and-batch-records).
