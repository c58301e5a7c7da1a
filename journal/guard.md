# The guard

## The problem

Only the executors were diverse, and they agree on whatever the node gives them. A design review found seven places where one bug in the shared node finalizes a forged payment, a wrong membership or a fork.
Transaction signatures are in [second-verifier.md](second-verifier.md). The [guard](../spec/guard.md) covers the other six. A second model wrote it from `spec/` alone, and the author of the specification did not read its source.

## Options

None of the rejected ones was built. Each failed on paper.

| Question | Chosen | Rejected, and why |
|---|---|---|
| One process or two | Two roles. Hashes link a block's parent, registry and batches to the voted hash, so the block guard needs no record, certificate or recovery | One guard beside the key: with a remote signer every transaction would cross the network, and the executors are on the other host |
| Two records after a power loss | Both programs take the stricter of each limit, and adopt only certificates that they verify. While their heights differ, the node sees the lower one, and supplies what it gives any lagging signer | Rolling the leading record back trusts the lagging one, which is exactly the bug of a vote before its sync. Treating a difference as a lost record needs a manifest after a power loss of the whole network. A redo log covers neither a lost record nor the upgrade |
| Executors' statements | A hash over name, parent root, input and result, which the node relays and cannot compute | A descriptor from executor to guard. The node creates it, so it stops no malicious node either, and a guard's restart would restart every executor |
| Batches | Sent once per block by `vmsplice`, while the executors execute | Sent on arrival. The guard would need the mempool's eviction rules and as much memory |
| The recovery nonce | The host draws one seed for both | The guard's own random bytes, as first specified. No vector could then be recorded |
| A bound on the block's time | Not checked | C8 exempts a block with a prevote quorum, so the block guard would need certificates. A wrong time neither forks nor pays twice |

## What went wrong

- The specification did not determine a header. The guard's author asked 23 questions, and several of its readings differed from the node. [registry.md](../spec/registry.md) now has the exact rules. They were written from the node's code, so a mistake of design is in both programs.
- At first a refused attestation only stopped the vote. A faulty cross-check of the smallest implementation could then have silenced the largest. Such an executor now counts as crashed (U16).
- A signer with a forged certificate can refuse for another reason than its guard. That merged the records without an alert. A difference of the statuses is now a refusal too.
- The two work in parallel, so a faulty signer stores a false lock although the guard has refused its precommit. That validator signs nothing more at that height. If all have that bug, the chain needs a manifest after the fix.

## Checks

Measured. The first differential run found no mismatch in the guard, and one mistake in the test's own expectation.

| Check | Result |
|---|---|
| Signer and guard, 200 seeds | 126,072 frames agreed, with 4,979 votes, 47,573 refusals, and 3,217 crashes, power losses between the syncs, and lost or old records. They converged after each |
| Registry and guard, 150 chains | 117,238 blocks and votes got the same verdict |
| 16 defects of the signer and the quorum rule, one at a time | The random requests found a disagreement for each |

[faulty-node.md](faulty-node.md) has the bugs that were seeded into every node, and the simulator's runs with the guard.

## Cost

Measured in one run of 4 validators at 15,000 transfers/s, on a machine that other work saturated: both guards took 0.64 µs of CPU time per transfer, and the node 0.04 µs to feed them, of 23.6 µs in all.
The executors' digests are not separated from their other work. The guard's [own figures](../independent/guard/README.md) with 320 validators are 3.0 ms for a new certificate, 0.14 ms for one that it has prepared, and 0.35 ms for a prevote with its sync.
It verifies a collector's certificate while the node does (U11), checks a block while the executors execute it, and syncs while the signer does. [On 320 machines](time-budget.md#the-second-table) p99 was 0.34 s with it. No run on the same machines lacked it, so its share is not isolated.
