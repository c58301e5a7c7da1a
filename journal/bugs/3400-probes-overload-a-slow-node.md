# Bug 3400: status probes keep a slow node overloaded

CI found it. On a host that took 28% of the CPU time, `test_no_sending_path_has_a_negative_outcome_after_a_fault[paid]` failed: one command "submitted nothing" within 1, 4, 16 and 60 s.
Only that line of the log was kept, so the cause is inferred from a reproduction.

**Cause.** The test runs 45 clients at once, each through its own Python proxy. A client asks a node with an open request for its status, abandons that probe after 0.75 s, and sends the next one.
The proxy still serves the abandoned ones. Once it is slower than the probes arrive, its queue grows without end. The failed case was the first whose longest timeout was 60 s instead of 300.

**How it showed** (measured, one run each). Only the test's own process, which has the proxies, was stopped for a share of every 100 ms. The table has the test up to the end of the failed step.

| Stopped | Before | After |
|---|---|---|
| 80% | 99 s. Nearly every request was a probe | 32 s |
| 93% | Failed after 341 s. The same command submitted nothing in all four attempts, and an earlier case timed out too | 45 s |

**Fix** (K9). Neither library probes its only listed node, because the request can go nowhere else. With several nodes the probes remain. A real node answers one from memory, so only a slow proxy in front of every node could repeat this.
The failed step's last timeout is now that of every other set-up step, and its message counts the requests.

**Wrong guesses.** Twenty runs with stalls of all processes passed, because the clients then slow down with the proxy. The first suspect was [bug 3401](3401-lagging-node-causes-a-refusal.md), which is real, but would have failed an earlier case.

**Tests.** `test_bug_3400_only_listed_node_is_not_probed` and `test_only_listed_node_is_not_probed`. The test that failed then passed ten of ten runs with stalls of single processes.

**Cost.** A client with one node no longer stores that this node is silent, for a later process that lists several.
