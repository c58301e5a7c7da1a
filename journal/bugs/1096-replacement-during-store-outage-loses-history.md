# Bug 1096: Disk replacements lose blocks after a day of store outage

A model tester found it. It is a remaining case of [bug 1046](1046-replacement-loses-transactions-with-full-store.md), whose fix deleted the manual's other conditions.

**How it showed** (measured). Two nodes without `archive = true` shared a store that was down for 29 hours. After a disk replacement, `qledger_payment_ids_missing` was 0 with 1,024 blocks missing.
The second replacement lost 765 and 700 heights (2 of 2 runs).

**Cause.** The gauge counted only the required blocks. A new disk requires the last day, until it reads a catalog from the store.

**Fix.** Every missing height counts, from `archive_store.first_required_height` on, which is 1 by default (AR17).
The history start also falls to the store's last block, which covers a store without a catalog. The manual again forbids a replacement while uploads fail.

**The first fix was incomplete.** It accepted a gap after a search of the store and a later upload. That hid an only copy on another disk if the store had never received a block,
or if every validator and connected peer lacked the blocks. Another model tester measured both: a validator and an observer shared a store that was down for over a day, and the other nodes had pruned the backlog.
The observer was stopped, the store returned, and the validator's disk was replaced. Its gauge fell to 0, and after the replacement of the observer's disk no node served the block (2 of 2 runs for each case).

**Why the node cannot derive the height.** A late joiner with a new store and that replaced validator both see an empty disk, an empty store and peers that lack the blocks.
The first should report 0 and the second 1. Only the configuration survives the replacement and differs between them.

| Option, compared by reading | Result |
|---|---|
| Count every gap | A late joiner alerts permanently |
| Fetch whatever a peer has, and accept the rest | Misses the stopped holder. It also puts the whole history on a disk that is sized for a day |
| Also wait for every listed observer | Misses a holder that only another node lists, and never ends with a retired observer |
| Write a marker to the store | A store that was down from the start has none |
| **Count every gap from a configured height, by default 1** | Chosen. Without the setting the gauge errs only toward 1 |

**Cost** (not measured). A node whose store starts after the genesis, or has a permanent gap, raises `QledgerPaymentIdsMissing` until its operator sets the height. It accepts payments meanwhile.

**Unexplained failure** (measured). In 1 of 2 runs of `test_disk_replacements_after_a_day_of_store_outage_keep_the_history`, on an overloaded machine, the gauge was still 1 300 s after the store had returned.
A guess, not confirmed: the other node uploaded and pruned part of the backlog before backfill had fetched it. The store's catalogs are listed only once, and AR14 retries after 10 minutes.

**Tests.** `testing/system/archive/test_disk_replacement_in_store_outage.py` and `testing/system/archive/test_history_gap_reporting.py` (extended) and in `crates/storage/archive/tests`.
