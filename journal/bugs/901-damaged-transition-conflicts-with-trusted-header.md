# Bug 901: a damaged transition is reported as a conflict with a correct `trusted_header`

A model tester found it on a615e57.

**How it showed.** With one flipped bit in `membership.log`, and a new header whose block it had pruned, a validator exited at each start and advised an empty `data_dir`.

**Cause.** An unknown membership counted as a different one, and backfill, which fetches it, started only afterwards.

**Fix.** While the comparison fails and a transition is missing, the node fetches that from the peers that hold the header.

**Cost.** A false history that also has a damaged transition makes the node wait, with warnings, instead of stopping.

**Test.** `testing/system/storage/test_damaged_membership_transition.py`.
