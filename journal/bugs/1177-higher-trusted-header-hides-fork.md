# Bug 1177: a trusted header above the stored head replaces that head without a comparison

Found by a model tester. It was a remaining case of [bug 1159](1159-stored-head-overrides-trusted-header.md).

**How it showed.** A client had a head of the lower branch of a fork. With a trusted header of the higher one it saved no conflict. A later process with the lower branch's trusted header returned a balance of the higher one.

**Cause.** The verified trusted block became the head before the survey, which then compared it instead of the stored head.

**Fix.** Both libraries mark the loaded head as uncompared before they verify the trusted block (K3).

**Cost** (counted). One request in the first survey with such a header. A client without a trusted header sends it too.

**Tests.** `test_bug_1177_*` in `testing/regressions`.
