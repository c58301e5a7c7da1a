# Bug 889: a joiner whose clock is up to 10 s off counts as ready

**Open.** A model tester found it in the fix of bug 876.

**How it shows.** Every quorum needs the joiner, whose clock is 6 s behind. `submit` exits with 0, and the chain then finalizes 10 blocks in 60 s, of 120 that are due. A joiner that has just restarted has too few samples, and is accepted with any offset.

**Cause** (by reading). `estimate_accepted_offsets_ms` accepts `clock_tolerance_ms` in both directions, but C8 accepts a block only 250 ms ahead of the clock.

**Suggested fix.** Make the range asymmetric, and count a joiner without samples as not ready.

**Test.** `testing/regressions/test_bug_889_*`, an expected failure.
