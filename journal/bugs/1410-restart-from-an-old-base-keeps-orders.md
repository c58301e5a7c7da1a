# Bug 1410: a restart from a base that is over 49 days old voids too few orders

Found in the review of F13. One block raised the floor by at most 2^32 − 1 ms, so a later order stayed valid, and bug 1360 remained for it.

**Fix.** V41 reads that value as no bound. [restart-voids-orders.md](../restart-voids-orders.md) has the other options.

**Test.** `test_restart_from_an_old_backup_voids_a_recent_order` in `testing/system/recovery/test_restart_voids_orders.py`. It covers 49 and 50 days.
