# Bug 1030: after the fork procedure, validators extend a prefix of the kept branch

**Closed by the [restart manifest](../restart-manifest.md).** The base is signed, and `restart propose` takes the highest head that it reaches (F12). A holder that nobody reaches is a limit of the [fault model](../../docs/concepts/fault-model.md#disks-and-restarts).
The text below describes the earlier design, whose rules F5 to F8 and tests are gone.

A model tester found it on f8976d08. 04284e4 has it too.

**How it shows.** The only validator with the kept branch had joined after the genesis, and crashed while the emptied validators synced. They signed a third history, and lost a confirmed payment.
The same happens if only an observer has the kept branch, and a validator that was down since before the fork supplies a prefix.

**Cause.** F8 applies only at height 0. The prefix's membership lacks the holder, so all of its validators answer, and the recovery needs no permit.

**Fix** (F8). A start without a block leaves a durable marker until the node has caught up. Such a node signs only if `trusted_header` names exactly its head, or a third of the stake
has complete records and no later height. Every later block would have a signer among those. `node rejoin` does not replace that proof.

**Options** (by reasoning). The first attempt changed only the runbook.
- Require one answer from a complete signing record. A validator that was down since before the fork has one, and looks like the holder of the head.
- Wait for the height of the holder's verified transitions (F7). A restart loses it, and a validator that synced from another emptied one never has it.
- Apply the rule only up to `resolved_fork_height`. A prefix of a longer kept branch can exceed that height.
- Refuse to start without `trusted_header`. That also stops the released procedure where the head is provable, and an earlier header would satisfy it.

**An earlier header.** The header is the operator's statement of the head, and emptied validators extended an earlier block although its holder was running.
Now a validator that reaches the header first asks its peers for 3 s for a certified child. If it gets one, the marker records that header, which then no longer ends the recovery.
That version required the child, on the wrong assumption that no holder of the abandoned branch has it (bug 1152). Since bug 1153, a pruned peer's later block counts too.
The first version also refused `node rejoin` after that peer was disconnected, which the runbook offers to abandon its blocks. The test of bug 994 showed that, and a rejoin now clears the record.

**Open, without a fix.** If no node with a later block is connected in that time, the validators extend the header. Take two runs: in one the header is the kept head,
and in the other a stopped observer has later blocks. The validators have the same disks, settings and messages in both. They must resume in the first, so they do in the second.
That case is an expected failure.

**Tests.** `test_bug_1030_*` in `testing/regressions`. A copied prefix replaces the timed crash. The case without `trusted_header` expected finality to resume without one, which no safe rule allows.
It now requires the halt, and then sets the header.

**Cost** (not measured). If under a third of the stake has intact records, the chain halts until the operators set the header, and a holder of that head runs.
The search delays an emptied validator's start at the header by 3 s, or by up to 13 s if a connected peer does not answer (counted).
