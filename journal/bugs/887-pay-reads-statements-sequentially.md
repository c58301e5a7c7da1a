# Bug 887: on an upgraded chain, `pay` reads its senders' statements one at a time

A model tester found it in the fix of bug 880. 500 senders at a round trip of 40 ms took 108 s instead of 0.7 s.

**Cause.** Each statement takes about five round trips.

**Fix.** 32 are read at once. The test then took 4.4 s (measured once).

**Test.** The extended test in `testing/regressions/test_bug_887_*`. It fails on 07e1704.

**Cost.** The statements that bug 833 needs still take time, and `pay` prints no progress meanwhile.
