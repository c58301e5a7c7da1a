# Bug 1344: a later hold with a used reference gets the first hold's release

Found by a model tester. It is fixed.

**How it shows.** The member guide requires a new reference for each order, but after one lifetime the ledger accepts a hold with an earlier hold's reference. A repeated `hold post` of
it exits with 1 although it was posted, and `payment` with its creation time exits with 3 on a node with the whole history.

**Cause.** Both clients request the release without a creation time, which gives the reference's earliest one.

**Fix.** A view asks again with the hold's creation time if the release precedes the hold. A lookup of one reference also returns `later_release`. A post or void that its hold names is settled by an equal last release, and is unknown after an unequal one of a reused reference (W9).

**Limit.** No proof orders the releases of one reference, so a lying node can show another hold's release to a caller who reused it (W1).

**Tests.** `test_bug_1344_*` in `testing/system/payments/test_reused_references.py`.
