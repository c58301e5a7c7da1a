# Bug 3660 (open): `node restore` fails if the store has a gap below `trusted_header`

A model tester found it. The fix of [bug 3650](3650-restore-joins-two-branches.md) brought back this case of bug 3547, and stays, because that bug gave wrong receipts.

**How it shows** (measured). A store has early blocks, a gap, and the checkpoints of a node that rejoined with `trusted_header`. A restore into an empty directory ends at the gap, and exits with 1. Without the setting it succeeds.

**Cause.** The restore first replays the early blocks. The ledger is then not at the genesis, so no checkpoint may skip the header.

**Possible fix,** not tried. At the genesis, look for a checkpoint that links to the header before replaying anything.

**Test.** `test_restore_over_store_gap.py`, an extended expected failure.
