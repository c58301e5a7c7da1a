# Bug 915: After each validator's disk was replaced, no node accepts a payment

A model tester found it on a615e57, with `local_seconds` below a day on every node. All nodes were ready and served their whole history, and nothing alerted. The fix of bug 106 caused it.

**Cause.** Missing payment ids came only from peers' disks, although the archive store had their blocks.

**Fix.** The uploader indexes those blocks from its catalog, or else from any pack of the store. Each must match its child ([bug 897](897-former-keys-poison-pruned-payment-ids.md)), so this does not wait for the verification of volumes.
A gap sets `payment_ids_missing`, becomes a `problem` after a minute, and alerts after ten. That also covers `retain_heights`, where no store has the blocks.

Indexing during a volume's verification was rejected: that runs once, so it would not repair a run that is damaged later.

**Test.** `testing/system/archive/test_payments_after_disk_replacement.py`, and `deploy/alerts-test.yml`.

**Cost.** A replaced node reads the last day's packs once more, at `bytes_per_second` (not timed).
