# Bug 1096: Disk replacements lose blocks after a day of store outage

A model tester found it. It is a remaining case of [bug 1046](1046-replacement-loses-transactions-with-full-store.md), whose fix deleted the manual's other conditions.

**How it showed** (measured). Two nodes without `archive = true` shared a store that was down for 29 hours. After a disk replacement, `qledger_payment_ids_missing` was 0 with 1,024 blocks missing.
The second replacement lost 765 and 700 heights (2 of 2 runs).

**Cause.** The gauge counted only the required blocks. A new disk requires the last day, until it reads a catalog from the store.

**Fix.** Every missing height counts until the uploader accepts it (AR17). That takes a finished search of the store and a later upload.
The history start also falls to the store's last block, which covers a store without a catalog. The manual again forbids a replacement while uploads fail.

**Options** (by reading). Counting every gap forever would alert permanently on a node that joined late. Fetching all history would make every store imply `archive = true`.

**Not covered** (by reading). A store that received no block for over a day looks like a new one once it works. The gauge can then be 0 while another node still uploads its backlog.
A node without `archive = true` also accepts a gap once it has abandoned its backfill and pruned above it (AR3).

**Cost** (counted). About three listings for each gap at a start. A node with a permanent gap reports 1 after a start until it has read the store, and a late joiner until its first upload.

**Tests.** `test_bug_1096_*` in `testing/regressions` (extended) and in `crates/archive/tests`.
