# 1803: a member's past balance needs the account's last earlier entry

**Open.** A balance at a height is proved by the entries around it. If every listed node has pruned the earlier one, the client reads the later blocks instead (K30), which a member's token may not.
So `cutoff balance` fails for an account that was idle for longer than the nodes retain blocks, and an own stream that names it fails too. The error asks for an auditor's token. No answer is wrong.

The same happens if that entry is from before rule version 4, because its proof conceals the entry number ([1680](1680-member-cut-off-needs-an-auditor.md)). An archive does not help there.

A node can omit a member's receipts, so only a certified state at that height, or the earlier entry, shows that none is missing. Nodes keep no past state.
