# Bug 1182: a lagging node delays every new process of a client with a pruned trusted header

**Fixed** under rule version 4 by the [accumulator](../accumulator.md). A record of the trusted header needs no request. The test is `testing/system/recovery/test_ancestry_after_pruning.py`. The rest of this file describes the earlier state.

A model tester found it in b331af0d. It is a remaining case of bug 1176, and a regression: the clients of d050194c pass. No answer is wrong.

**How it shows** (measured, on a loaded machine). A partitioned node still serves the trusted block, which the other nodes have pruned together with the client's stored head.
Each command then takes 2.4 s with four listed nodes, and 6.1 s with two. With two nodes and `--timeout=2`, 9 of 9 commands after the first failed. The SDK passed, as did timeouts of 3 s or more.

**Cause** (by reading). The head stays uncompared, because the lagging node never answers `history_unavailable`. Each process requests the head's parent from that node several times in sequence, and each request waits for about 2 s.

**Suggested fix** (not tried). Do not request the parent from a node whose height in this survey is below it. The fixes that cause the delay stay, because bugs 1107, 1158 and 1159 gave wrong answers.

**Test.** The command's case of `test_bug_1182_*` (extended) is expected to fail with the lagging node.
