# Bug 3382 (open): after a disk replacement, a gap of the store is never fetched

A model tester found it. It is what remains of [bug 3084](3084-archive-gap-while-holder-is-stopped.md).

**How it shows** (measured). A node's store had a gap, and only the store had some later blocks. After the node's disk was replaced, it did not fetch the gap from its connected holder in 90 s.
It stopped pruning, and advised `first_required_height`, which would abandon the gap.

**Cause.** `list_insertable_gaps` ignores archived heights above the retention floor, so the recovered volumes merge with the real gap. Backfill starts at the top of that range, which no peer has.

**Possible fix,** not tried. Split a required gap at the catalog's heights, and link its last block through the archived child, as AR15 does.

**Test.** `testing/system/archive/test_gap_below_recovered_volumes.py`, an extended expected failure. The bug may not show in every run.
