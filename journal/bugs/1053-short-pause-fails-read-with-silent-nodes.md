# Bug 1053: a short pause fails a read while most listed nodes are silent

Found by a model tester. It is a regression from the fix of bug 1050, and less severe: an error instead of a false answer.

**How it showed.** With two of three nodes silent, a timeout of 2 s and a pause of 0.8 s, `balance` and the SDK failed in 10 of 10 runs. Without the pause, or before that fix, 0 of 4 failed.

**Cause** (the tester's reading of the code). Any pause fails the call, even if the wait would have reached the timeout without it.

**Fix.** Part of the new K4 of [bug 1051](1051-failed-probe-lets-first-answer-decide.md). If the timeout ends the wait, the request succeeds if the client has run for half of it.
After a longer pause it still fails, because the other nodes may be honest and not silent. [Bug 1087](1087-pause-within-short-timeout-gives-false-balance.md) has since replaced this rule.

**Test.** `test_read_with_silent_nodes_succeeds_after_a_short_pause` (extended).

**Cost.** No further request. Not measured.
