# Bug 3652: a second manifest abandons the first one's base without naming it

A model tester found it.

**How it showed** (measured, 2 of 2 runs). After the loss of the base's only holder, the second proposal discarded a confirmed payment without `--discard`.

**Cause.** `restart propose` did not count the base of an adopted manifest as a head.

**Fix.** It adds the base of each adopted manifest that no head continues.

**Cost.** That proposal needs one `--discard`.

**Test.** `testing/system/recovery/test_proposal_after_lost_base.py`.
