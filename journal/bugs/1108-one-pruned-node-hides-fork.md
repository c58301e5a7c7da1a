# Bug 1108: one pruned listed node hides a fork that the others would reveal

A model tester found it. 04284e4 has it too. It is a remaining case of [bug 1085](1085-slow-node-hides-fork.md).

**How it shows** (measured). A client has stored a head of another branch. Three listed nodes have that height, and a fourth, delayed by 0.25 s or 0.33 s, has pruned it.
The command and the SDK reported no conflict in 12 of 12 runs, nor in a later read without that node (M74). With no delay, or one of 0.8 s, they reported it in 12 of 12.

**Cause** (by reading). The slowest node has the highest tip, so K3 asks it first. Its `history_unavailable` counts as a success, which ends the hedged request. The survey then replaces the stored head.

**Fix.** One rule in both libraries (K3) also covers bugs [1107](1107-archive-outage-blocks-idle-client.md) and [1127](1127-lagging-node-in-archive-outage.md). A node that lacks a block confirms nothing, so the request goes to every listed node.
A previous head that none serves is stored as `uncompared-HEIGHT.json`, and later surveys compare it.

| Option, compared by reasoning | Result |
|---|---|
| Skip a height once every surveyed node has refused it | One lagging or stalling node fails the call (bug 1127), and a later read at other nodes misses the fork |
| Fail while no node serves the height | Locks out every client that was idle for longer than the nodes' retention |
| Store the head, and request it in every survey | Two more rounds of requests in every command, permanently, if all nodes prune |
| **Store the head with the URLs that have pruned it** | Chosen |

**Limits.** While no listed node serves the height within the wait of K4, the client answers. It keeps the 16 highest records. Earlier releases ignore them.

**Cost** (counted). None while the first node serves the blocks. Otherwise one more request per height to each listed node, with a wait of up to 3 s for a slow one, and one synced file.
That repeats in each survey until a node serves the height, or all listed nodes have reported it as pruned.

**Tests.** `test_bug_1108_*` in `testing/regressions`.
