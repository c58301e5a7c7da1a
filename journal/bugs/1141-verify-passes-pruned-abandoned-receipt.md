# Bug 1141: `verify` accepts an abandoned receipt if the listed nodes have pruned its height

**Fixed** under rule version 4 by the [accumulator](../accumulator.md). `verify` needs a proof of inclusion under the nodes' head. The test is `testing/system/recovery/test_confirmation_of_abandoned_branch.py`. The rest of this file describes the earlier state.

A model found it as the case of [bug 1039](1039-audit-passes-abandoned-branch-with-pruned-nodes.md) in `verify`.

**How it shows.** The network has abandoned the receipt's block. With a node that serves that height, `verify` exits with 1. With one that has pruned it, it prints "The proof is valid".

**Cause.** `Client::confirm_header` accepts the certificate of a block that every listed node has pruned, and an abandoned block has a valid one.

**Why it is open.** A receipt has one header, and no later blocks that could link it to one that the nodes serve. So it cannot be distinguished from a genuine old receipt.
The only fix is to refuse every receipt that is older than the nodes' retention, also on a network that never abandoned a block. That was not tried, because it ends a documented plain use.

**Test.** `test_bug_1141_*`, in the file of bug 1140, is marked as expected to fail.
