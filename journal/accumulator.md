# The accumulator of ancestors

**Problem.** A header committed only to its parent. Once nodes had pruned a height, nobody could tell a long absence from a fork. Clients, sync and the archive each guessed:
uncompared heads, witnesses, majorities of "pruned" answers, block times, votes of keys that were still current. Every fix of one guess left another case (bugs 942, 1037, 1077, 1141, 1160, 1178, 1180, 1182, 1184).
[The specification](../spec/ancestry.md) has the rules.

Options were compared by reasoning, except where a figure says measured.

| Question | Options | Choice |
|---|---|---|
| Where the peaks live | In the executors' state: four more implementations, and a root that depends on the result. In the chain tip alone: a state sync could not verify them | In `Progress`, which the header already commits to and every checkpoint carries |
| The proof | Consistency proofs, as in certificate transparency: two formats, and a client needs the old root. An audit path: it fits one pair of heights, but a busy client's head moves while its request is open | A partition of the tree into subtrees. One proof links every pair of its heights |
| Its transport | A field in each of about ten JSON and binary answers. A separate request: one more round trip for each receipt | An HTTP header that one middleware adds, and an endpoint for proxies that drop it |
| The node's file | Leaves only, 1 GB a year, with the upper levels in memory: a start hashes the whole file, and a joiner cannot store a verified inner node before its leaves | All nodes, 2 GB a year at one-second blocks. A joiner serves proofs from its peaks at once, and every page is verified alone |
| Two processes with one head file | A proof at every import: a request on the main path whenever another process is ahead | A random `lineage` in the file. Each writer proves descent, so a reader whose head was stored in that lineage needs none |
| Blocks before the upgrade | One audited root that operators record: a new operation, and an archive that someone must still hold | Parent hashes, or a certificate of current keys. Otherwise the block is unlinked |
| The record of a trusted header | Delete it, and prove inclusion each time | Kept. Inclusion alone is unsound: former keys can sign a tree that contains the trusted hash, so the client needs that header's membership, which may be pruned. The record is now valid for its whole lineage, without a request |

A new client takes its first transitions without proofs, because nothing relies on them yet. Otherwise a network that had lost its old leaves could accept no new client.

**A wrong first version.** It applied a transition only after its proof. That third request outlasted the survey's wait at slow honest nodes, so a forged head won, which the test of bug 1087 showed.
Now a transition discards the unconfirmed heads at once, and the survey fails while its proof is missing.

## Cost

All times are measured on a loaded machine. The first four rows come from `cargo run --release -p qledger-types --example ancestry_cost`, for a chain of 31.5M blocks.

| Item | Cost |
|---|---|
| Appending a leaf and computing the root | 1.9 µs. A commit also has one unsynced write of 64 bytes on average, which was not timed. A header has 40 bytes more |
| A proof for a head that is 2 blocks old | 493 bytes, verified in 2.4 µs |
| For one that is an hour old | 1,219 bytes, 6.3 µs |
| For one that is half a year old | 1,615 bytes, 8.3 µs |
| The SDK's verification of 17 subtrees | 51 µs. Like the Rust client, it needs none for the head's child or a cached header |
| The node's CPU time for an account read, in three alternations of 1,500, on a new devnet with the node built at opt-level 1 | 62 to 67 µs without a proof, 60 to 82 µs with a cached one, and 110 to 134 µs with a new one |
| Round trips for a transfer's receipt | None more, which a test asserts |

One proof serves all receipts of an answer, and its HTTP header is a third larger than the sizes above.

## What remains

- Before the upgrade, and for a stored head from before it, a fork is found only if a node still serves that height.
- `verify` without a node has no proof, and accepts a certificate of current keys, as before.
- `audit` still searches for an anchor to select a branch in a store that has two, and for blocks before the upgrade. A proof replaces only its final link to the nodes.
- A node with a `trusted_header` still follows parent hashes to a state below it.
- Bug 1136 is inherent: see the [fault model](../docs/concepts/fault-model.md#what-a-client-cannot-verify).
