# Bug 1050: A paused client trusts the first answer of its survey

Found by CI: `settlement_on_the_second_network_is_not_reported` timed out once under load. That log lacks the client's outcome, so its link to this cause is inferred.

**How it showed.** A client listed one node of a history that former keys had signed, and two honest nodes. Paused for over 3 s in its first survey, it reported
the forged settlement and never sent the transfer to an honest node.

**Cause.** The 3 s of K4 included the client's own pause, so the first answer ended the request. The Rust client and the SDK both had this, also in reads at two nodes.

**Fix.** A request wakes at least every 100 ms. The part of an interval above 500 ms counts as a pause, and extends the 3 s. If the timeout ends a wait that was
extended, the request fails. The fix of [bug 1051](1051-failed-probe-lets-first-answer-decide.md) has replaced this mechanism.

**Options.** A longer stall timeout in the test would hide a wrong answer. Counting from the first answer misses a pause after it. Restarting the wait at each pause never
ends for a starved client. None of these was run.

**Tests.** `test_bug_1050_*` in `crates/node/api/tests/api/client_former_keys.rs` and `sdk/python/tests/test_sdk_state.py`. Failures of the original test (measured):

| Condition | Before | After |
|---|---|---|
| 20 or 150 copies on one core | 0 of 310 | 0 of 239 |
| SIGSTOP for 0.8 s in the first 150 ms | 0 of 184 | 0 of 114 |
| SIGSTOP for 3.2 s in the first 150 ms | 46 of 281 | 0 of 164 |

**Cost** (not measured). After a pause, a request waits up to 2.5 s more if half of the nodes that it asked are silent, and times out if less time remains.
