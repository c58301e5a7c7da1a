# Bug 1078: One slow node delays the SDK's hash chain

Found by a model tester. It is a remaining case of bug 518.

**How it showed.** With one node at 80 ms and one at 650 ms, repeating a payment from 1,900 blocks before a key rotation took 14.9 to 30 s, and could time out.

**Cause.** All hedged copies shared one lock for each 0.75 s, so the healthy node's copy could wait for the slow one in every period.

**Fix.** A copy waits for another node's window for at most twice the duration of its own last window, or else of its round trip, plus 50 ms. It then fetches that
window too. Calls at one node still share their requests.

**Test.** `test_bug_1078_*` in `sdk/python/tests/test_sdk_state.py`. In the tester's script the four SDK calls took 9.6 to 10.8 s, and the command 9.7 to 9.8 s
(measured, one run on a loaded machine).

**Cost** (not measured). Several nodes can serve the same 32 headers.
