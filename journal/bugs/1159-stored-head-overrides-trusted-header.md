# Bug 1159: a stored head of another branch overrides the trusted header

Found by a model tester.

**How it showed.** A client had stored a head of the higher branch of a fork. With a trusted header of the lower branch and a listed node of each, it returned a balance of the higher one.

**Cause.** One node served the trusted header, and another the head. Nothing compared them, because a node below the stored head gives no answer to the survey.

**Fix.** After the first survey, both libraries require that one node serves both the trusted header and the head's parent (K6). A valid record replaces that check, unless a head from that height on is uncompared.

**Cost** (counted). Two concurrent requests in a process without a valid record. Such a process fails if only a node that cannot reach the head's parent still has the trusted block.

**Tests.** `test_bug_1159_*` in `testing/regressions`.
