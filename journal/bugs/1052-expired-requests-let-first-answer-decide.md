# Bug 1052: if a pause expires the open requests, the first answer decides

Found by a model tester. It is bug 1050 with a longer pause, and the command of 04284e4 has it too.

**How it showed.** With the set-up of [bug 1051](1051-failed-probe-lets-first-answer-decide.md), two honest nodes, `--timeout=30` and a pause of 11 s, `balance` reported the false balance in 5 of 5 runs.
The SDK did with one honest node, a timeout of 3 s and a pause of 4 s (2 of 2), which may be bug 1051.

**Cause** (the tester's reading of the code). The honest nodes' requests exceed their own timeout of 10 s. A call that has an answer neither retries nor counts a failed attempt.

**Fix.** Part of the new K4 of bug 1051. An attempt whose connection fails after it was mostly paused is repeated, and the wait starts again. The call fails if no time remains.
Repeating after any pause was rejected by reasoning: a busy client would wait for an unreachable node until the timeout.

**Tests.** `testing/system/light_client/test_paused_client.py` (extended) and `test_sdk_failover.py`.

**Cost** (counted). One more request for each node after such a pause.
