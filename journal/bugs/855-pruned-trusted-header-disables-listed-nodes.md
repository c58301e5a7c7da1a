# Bug 855: A trusted header that the listed nodes have pruned disables their check of `audit` and `verify`

A model tester found it on 53675a7. It is the remaining case of bug 817.

**How it showed.** `audit` of a second history exited with 1 and `CONFLICT`. With `--trusted-header` of a shared, pruned block, it passed.

**Cause.** The client failed on the trusted header before it read any other. That counted as "no node can decide", so the trusted header alone confirmed the later blocks.

**Fix.** If the archive or proof contains the trusted header, and its last block is higher, the command asks the nodes again without that header. Once any node has given
a verified header, they must confirm the block. That client keeps its state in memory, because the trusted header does not vouch for its answers.

**Options.** Refusing whenever no listed node answers would end the offline use with `--devnet` or `QLEDGER_NODES`.

**Cost.** Unreachable listed nodes delay the command by 20 s instead of 10 s. A conflict in the second request is printed, not saved.

**Test.** `testing/regressions/test_bug_855_pruned_trusted_header_disables_listed_nodes.py`.
