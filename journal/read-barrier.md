# The read barrier

A node answered reads at its own height. Reads that alternated between healthy nodes went backward 15 times in 6,838, and a partitioned node
served old balances while it reported ready. Against 63c837c the scenario `linearizable-reads` fails within its first second (measured).
[spec/reads.md](../spec/reads.md) has the rules.

## Whose answers are enough

Query counts are calculated, for 320 equal validators in four regions.

| Option | Queries per barrier | Outcome |
|---|---|---|
| A third of each of the two smallest implementations, which Q2 needs | about 21 | Rejected. Swaps on the other side of a partition form a quorum without them, with no liar at all |
| A third of the stake | 107 | One liar can make a lagging node answer from the past |
| Over two thirds | 214 | Chosen. It tolerates liars, but refuses every read while the 62% implementation is down |
| Over two thirds, and a third after 0.5 s | 222 with spares | Rule L4, released in d329190 and then deleted (below) |
| Leases | none per read | Rejected: safety would depend on clocks |

## A precommit that did not finalize

An answer with only a height blocks reads for a whole halt once validators with two thirds of the stake have precommitted a value at that
height, even in different rounds. So under L4 answers carried rounds, and each round was evaluated alone. One case remained: silent validators could have
completed a quorum. To remove it, a node would have to wait for a supermajority to hold each certificate before it sends any receipt, which
adds a message delay to every transfer.

## The block that ends a halt

L4 first applied during a halt as soon as every connected validator had answered, whatever the answers were. The wrong guess was that waiting
could then add nothing. In six simulator seeds, liars denied their precommits for the block that ended a halt, an honest validator reported its
precommit or a higher height, and the node answered at the old height. The block arrived within 0.5 s of each read (simulated).

| Option | Outcome |
|---|---|
| Refuse if an answer reports a higher height | Rejected: one liar could block all reads during a halt |
| Always wait 0.5 s | Chosen at first, although it delays every read while the 62% implementation is down. The simulator no longer exempts halted nodes |
| Skip the wait only if every answer confirms the height | Tried in d686cf3. Seed 20,381,902 still read a stale height: the only honest precommitter had rotated its key in that block, so the reader could not ask it |

## Deleting L4

The wrong guess behind all of the above was that a liar and a 0.5 s delay rarely coincide. A partition lasts longer than any delay: one validator
with 4% of the stake on both sides of a 66/30 partition made the minority answer from the past. The simulator had exempted exactly the reads that
took 0.5 s, and without that exemption 11 of its first 600 seeds failed (simulated, in a review).

| Option | Outcome |
|---|---|
| Wait longer, or for further blocks | Unsound: the partition outlasts the wait, and the blocks may be old |
| Wait for a block that contains a fresh nonce | Sound, but a read costs a transfer's latency, and stops in every halt |
| Only a supermajority confirms | Chosen. An answer shrinks to one height. Reads still work in a dispute, and are refused with a third of the stake down |

Readiness used to run a barrier, so that refusal would have removed every node from its load balancer, although submissions and reads with
`min_height` work. It now depends on isolation. The cost is that a node that is cut off stays ready until it reports that, and refuses meanwhile.

## Figures

- Simulated, in the component's test: 320 validators at round trips of 1, 20, 60 and 80 ms, one liar, one dead peer and continuous reads. A read
  waits at most 199 ms for its barrier: 139 ms between barriers and one round trip of 60 ms. The node sends 1,600 queries per second, whatever the read rate.
- Extrapolated: a read that meets precommits in flight also waits for finality and the commit, about 250 ms in all. If all 320 nodes read continuously,
  each handles 3,200 more replica events per second, about as many as consensus causes. That cost is not measured.
- Measured once on loopback, with 4 validators and an observer, 250 ms blocks, `opt-level=1` and a loaded machine: sequential reads have p50 2 ms and p99 22 ms.
- Measured with `wrk -c400` against one of 4 validators, in three alternating runs of 4 s on that build and machine: 53,000 to 59,000 reads/s with p99 13 to 16 ms.
  With `min_height` it is 99,000 to 124,000 with p99 7 to 12 ms. The load is closed-loop, so the 4 ms between barriers lowers its rate.

A wrong guess: the far region was expected to get almost no queries from the start. The first two barriers ask it, because no round trip is measured yet.

## One height per answer

`/v1/status` read the tip and the supply separately, so a commit between the two paired height 2 with the supply of height 3. The replica's status,
published every 50 ms, was a third source: the halt report could name the height that ended the halt, and evidence vanished between its finality and its commit.

| Option | Outcome |
|---|---|
| Report the replica's height | Rejected: it may not be durable, or may be below a height that the node has already served |
| Publish the status from the commit thread | Rejected: a node with a blocked disk could no longer explain itself |
| Wait until the three heights agree | Chosen, for at most 250 ms. After that the status omits a supply or round of another height. The evidence list waits for the commit |
