# Bug 983: a standby's void swap replaces a confirmed one

A model tester found it by reading.

**How it shows.** A standby accepts a declaration with sequence 2, and `swap` exits with 3. The operator key is replaced. In a halt, a swap with the new key and sequence 1
exits with 0 at the primary. After the failover, the validator runs its registered implementation.

**Cause.** The standby lacks the block with the new key. Its declaration has the higher sequence, so it overwrites the signing record (SW7), and becomes void once the standby has caught up.
With an equal sequence the record wins (bug 927), so the test needs `swap sign --sequence`.

**Fix** (SW7). A node overwrites a declaration that it cannot verify only once it has reached the signer's height. By then it has the key's block, its own swap is void, and it adopts the record's.

**Options** (by reasoning, not built). Keeping every record that the node cannot verify brings back bug 956.

**Test.** `testing/regressions/test_bug_983_*`.

**Cost** (counted). Such a node confirms a swap only after it has caught up.

**Limit** (by reading). The signer's height follows the primary's durable blocks. So the rule does not cover a primary that stores the swap, and fails before the key's block has reached the signer. [Bug 1017](1017-slow-sync-lets-void-swap-replace-confirmed.md) fixes that case.
