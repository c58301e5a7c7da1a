# Bug 3381 (open): a copy of the store that lacks the last day is accepted

A model tester found it, beside the fix of [bug 3083](3083-archive-below-absent-mount.md).

**How it shows** (measured). The store was copied at height 128, and a node that had uploaded up to 256 was started on the copy. It reported no error, and `audit` of the copy failed at 129.

**Cause.** AR20 checks the highest released volume, which is a day old by default. By reading, the node uploads the missing volumes again before it prunes them.

**Possible fix,** not tried. Also check the catalog's newest segment list, and verify the unreleased volumes at once if it is absent.

**Test.** `testing/system/archive/test_outdated_store_copy.py`, an expected failure.
