# A key rotation keeps its lane

**Problem.** Until c2c08686 a rotation cleared the lane, and two successors, later holders and the restarted owner copied its transactions. The copies used the burst pool
(bugs 998, 1015, 1106), and each attempt to defer them lost transactions (1012, 1013, 1116, 1123 to 1125). A lane is keyed by validator id, so nothing required the clearing.

| Option | Result (by reasoning, unless marked) |
|---|---|
| Defer the copies | Built twice and reverted twice (08da145e, c1009466) |
| Cuts name only tips of the current key, and the owner seals an empty linking batch | Not built. A backlog above the block limit needs several cuts, whose tips are all of the former key. The lane would also wait for its owner's restart, and empty batches change a format |
| Keep the batches, and restrict only their admission | Chosen |

**Rule.** A held batch was admitted under a key that was current, so any proposer may cut it. A new batch of a former key is admitted only from the owner, whose connection the current key
authenticates, or under a hash that the node is fetching. Once a node has finalized a batch of a later key, it refuses the former one altogether. No validity rule changed, so this holds under every rule version.

**What a stolen former key can do.** Together with a faulty validator it can add batches of validly signed transactions until the new key's first batch is final, and again at a node that has restarted since, until the lane's next batch.
That can orphan the owner's unfinalized batches, which the owner resubmits.

**A new host.** An observer that gains a lane holds none of its batches, and its first batch would fork the lane and orphan the backlog. So holders send it their head, and it seals nothing for 1 s.

**Bug 1090.** Refusing intake at once in an isolation would end the deferral that carries a region's clients through a short partition. The refusal therefore starts after 20 s without any peer.
