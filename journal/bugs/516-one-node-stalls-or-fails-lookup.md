# Bug 516: One faulty node holds `pay` beyond its timeout, or stops every new batch

A model tester found it on 04284e4.

**How it showed.** A node that delayed each proof by 4 s made a run with `--timeout 3` take 36 s. One that claimed a receipt in a pruned block failed every run.

**Cause.** The Rust client fetched proofs one by one from the claiming node, without hedging or a timeout. A claim that no node could decide failed the lookup.

**Fix.** Each claim is proved or refuted by a hedged call, 16 at once. A node with an undecided claim counts as missing, so it permits no signing that needs every node. After one refuted claim, that node's others are ignored. The SDK already verified each node's claims in that node's own thread.

**Cost.** A slow proof is also requested from a second node.

**Test.** `testing/system/clients/test_lookup_with_faulty_node.py`.
