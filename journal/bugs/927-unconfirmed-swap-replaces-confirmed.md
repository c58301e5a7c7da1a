# Bug 927: a standby's unconfirmed swap replaces a newer confirmed one

A model tester found it in the fix of [bug 861](861-standby-loses-reported-swap.md).

**How it showed.** A swap to `paged` at the standby exited with 3, and a later one to `tree` at the primary with 0. Both had sequence 1. After a failover, a block recorded `paged`.

**Cause.** The standby took its executor from the signing record, but kept its own declaration among the pending operations, and proposed it.
By reading, a swap that arrived while the signer's first response was outstanding also overwrote the record's declaration.

**Fix** (SW7). The record's declaration replaces the node's own everywhere, also on disk, and a node writes to the record only after it has read it.
A check of the sequence in the signer was rejected: it would refuse the repetition of a swap that a new operator key has voided.

The tester also saw `swap --config` exit with 1 at a standby, where the runbook said 3. Status 1 is true: the standby cannot check the quorum, and stores nothing.
The runbook is corrected, and the error names the signer. Storing an unchecked swap, to exit with 3, could halt the chain at a later failover.

**Tests.** `test_bug_927_*` in `testing/regressions`, which fail without the fix, and in `protocol/pending_changes.rs`.

**Cost** (counted). One more sync of the pending operations when a swap is discarded. An unconfirmed swap with a higher sequence still takes effect at a failover, as status 3 allows.
