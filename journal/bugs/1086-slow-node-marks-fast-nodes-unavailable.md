# Bug 1086: one slow node makes the client mark every fast node unavailable

Found by a model tester. It is a regression from the fix of bug 1051.

**How it showed.** With one of four nodes delayed by 2.5 s, a repeated `hold post --timeout=3` exited with 3. With 2.7 s, undated payments failed at a timeout of 6 s (M81).

| Cause | Fix |
|---|---|
| Heights that were read 3 s apart were compared as if they were simultaneous | The tolerated lag includes the time between the answers |
| Every request to several nodes waited for the slow node again | Once it was overdue, only surveys and requests for witnesses wait 3 s for it (K4). Other requests wait as in 04284e4 |
| The lookup of a post was cancelled, and lost its proof | It ends at the first proved release |

Storing a slow answer as a silence would also shorten the surveys of later processes, and so reopen bug 1051.

**Tests.** `test_bug_1086_*` in `testing/system/light_client/test_fork_detection_with_slow_node.py` and `test_sdk_failover.py`.

**Cost.** No further request (counted). Each survey still waits up to 3 s for the slow node.
An undated payment then needs that node's answer too. With a delay of 2.7 s it settled at a timeout of 6 s, and still failed at 4 s (measured once in each interface).

## Closed by rule version 4

No payment waits for a denial any more, and one without a creation time is refused. `test_slow_node_fails_no_payment_with_a_short_timeout` has the delay and the timeout that failed.
