# Bug 1051: after a failed probe, the first answer decides

Found by a model tester of the fix of bug 1050. The command of 04284e4 has it too.

**How it showed.** A new client listed a node that replayed a history of former keys, and an honest node with 300 ms of latency. After a pause of 1 s in the first survey,
`balance` and the SDK reported that history's balance as verified, in 14 of 14 runs (M75). Without a pause they did in 0 of 6, but in 6 of 6 with 800 ms of latency.

**Cause** (the tester's reading of the code). The probe's timeout of 750 ms marks the honest node unavailable. `is_minority` is then false, so the wait of K4 is only 94 ms.

**Fix.** K4 has one rule in both languages: after the first answer, a request waits for every other node for 3 s of the client's running time. Neither probes nor majorities shorten it.
Only a node that such a wait has already found silent is not awaited again, for 60 s. `hold post` and `hold void` now survey before their lookup, whose half of the timeout that wait could use.

| Option, compared by reasoning | Result |
|---|---|
| Compute `is_minority` from the availability at the request's start | An earlier probe or process has marked a slow node unavailable, and two lying nodes outvote it |
| Always wait 3 s | One silent node delays every command and lookup |
| Wait at most half of the timeout | With a timeout of 3 s, an honest majority that takes 2 s was heard before, and no longer would be |
| **Wait 3 s, and store the silence with its duration** | Chosen. A process with a short timeout does not shorten another's wait |

**Limit.** No timeout distinguishes a dead node from a slower one. An honest node is not heard if it answers with an error, needs over 3 s more than the fastest for its header and transitions, or did within the last 60 s.

**Tests.** `testing/system/clients/test_client_errors.py` and `testing/system/light_client/test_paused_client.py` (extended), `test_sdk_failover.py` and `client_former_keys.rs`.

**Cost.** With one silent node of four, the first `balance` in 60 s took 3.03, 3.02 and 3.02 s instead of 0.41, 0.41 and 0.39 s. The next took 0.11 s, against 0.11 to 0.13 s (measured alternately, on a loaded machine).
With a timeout of 1 to 3 s, that first survey uses all of it, and a transfer settled within the further 2 s of K28.
A slow node delays each request to all nodes by up to 3 s instead of 375 ms (counted).
