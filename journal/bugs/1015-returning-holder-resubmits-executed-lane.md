# Bug 1015 (open): a validator that was stopped during a rotation resubmits the executed lane

A model tester found it while testing 08da145e, the reverted fix of [bug 998](998-rotation-duplicates-expire-backlog.md). It also occurs without that commit. 04284e4 was not run.

**How it shows** (measured with 08da145e). A validator holds 1,572,864 transfers of another's lane, and stops. The owner's key is rotated, and all settle. When the holder starts,
the backlog rises to 950,273 duplicates, and falls by 2,048 a block. At the holder, 7 of 17 new transfers took over 2.5 s. None was lost.

**Cause** (by reading). A takeover claim is broadcast once (C26). The returning holder has received none, so it resubmits the whole lane, and the duplicates use the burst pool.

**Why it is open.** No fix was tried. The suggested one needs the deferral that caused bugs 1012 and 1013.

**Test.** `testing/regressions/test_bug_1015_*`, which is expected to fail. It passed if the holder was not stopped.
