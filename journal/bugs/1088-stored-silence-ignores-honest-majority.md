# Bug 1088: stored silences let one node decide against three honest nodes

Found by a model tester. It is a regression from the fix of bug 1051.

**How it showed.** Three honest nodes were silent during one read, and then answered in 150 ms. Later reads still gave the balance of a history of former keys, in 12 of 12 runs (M75).

**Cause.** A node with a stored silence got 94 ms, even if most nodes had one.

**Fix.** The rule from before bug 1051 is again the minimum (K4): a minority of answers waits 3 s, and an available node gets 375 ms.

| Option, compared by reasoning | Result |
|---|---|
| Store no silence | One silent node delays every command by 3 s |
| Clear a silence when the node passes a probe | A node that stalls only reads delays every request by 3 s |
| **Ignore silences while a minority has answered** | Chosen |

**Limit.** If over half of the listed nodes lie, an honest node that was silent within 60 s and is still marked unavailable gets 94 ms, as in 04284e4 ([bug 1136](1136-stored-silence-of-only-honest-node.md)).

**Test.** `test_honest_majority_is_awaited_after_an_outage` (extended).

**Cost** (counted). While most listed nodes are silent, each request to all nodes takes 3 s, as in 04284e4.
