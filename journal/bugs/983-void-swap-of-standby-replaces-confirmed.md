# Bug 983: a standby's void swap replaces a confirmed one (open)

A model tester found it by reading.

**How it shows.** A standby accepts a declaration with sequence 2, and `swap` exits with 3. The operator key is replaced. In a halt, a swap with the new key and sequence 1
exits with 0 at the primary. After the failover, the validator runs its registered implementation.

**Cause.** The standby lacks the block with the new key. Its declaration has the higher sequence, so it overwrites the signing record (SW7), and becomes void once the standby has caught up.
With an equal sequence the record wins (bug 927), so the test needs `swap sign --sequence`.

**Options** (by reasoning, not built). Keeping every record that the node cannot verify brings back bug 956. Deferring the write until the node has caught up
needs a new decision after each membership change, and a proof that a former primary is current again.

**Test.** `testing/regressions/test_bug_983_*` is an expected failure.
