# Two signature verifiers in every quorum

## Problem

Executors never see a signature, and all validators ran one library. A bug that accepts a forgery therefore finalized it without any Byzantine stake.
The last step of `test_faulty_verifier.py` shows that. [spec/verifiers.md](../spec/verifiers.md) has the rules that were built.

## Options

The least Byzantine stake that finalizes a forgery, calculated for 62/20/11/7 and small validators:

| Design | First verifier faulty | Second faulty | With swaps |
|---|---|---|---|
| One library | 0 | | 0 |
| The largest implementation runs the first, and the others the second | 12.0% | 28.7% | 4.7%, or 0 once that implementation has over two thirds |
| **Each runs on half of the stake** | 16.7% | 16.7% | the same |
| Both in series | 66.7% | 66.7% | the same |

The plan was the second row. Its 12% comes from Q2, which a swap changes without a block: validators of the largest implementation declare others, and keep their verifier.
If the verifier followed the swap instead, every swap in a halt would first have to check the whole backlog again. With 30/25/25/20, the three smaller implementations are a quorum without the first verifier.
With 82/11/7, no grouping of whole implementations leaves each verifier a third. Each case needed its own exception, and a split by stake needs none, so only that was built. On four validators the two rules agree.

Assigning the largest validator first to the lighter side would balance large validators better. But one change of stake could then move every validator, where the order of ids moves only those at the boundary.
Letting the boundary's validator always run both guarantees a sixth for any stakes, but makes one validator of nearly every network twice as slow. It runs both only if its side would be a supermajority.

## Measurements

CPU µs per transfer and validator, measured with `benchmarks/run_local.py rate=R,seconds=5,accounts=200000,signature_verifier='"NAME"'`: four validators, AVX-512 IFMA, three alternating runs.
Other work overloaded the machine, so latencies meant nothing, and group sizes varied by a factor of three.

| `signature_verifier` | Verification at 15,000/s | All at 15,000/s | Verification at 60,000/s | All at 60,000/s |
|---|---|---|---|---|
| `first`, as before | 6.3, 8.2, 5.2 | 27.0, 29.9, 24.4 | 3.8, 3.5, 3.4 | 13.4, 14.2, 13.1 |
| `assigned` | 9.4, 11.9, 7.4 | 30.2, 33.1, 25.7 | 6.1, 5.2, 5.8 | 18.5, 14.6, 15.3 |
| `both` | 11.2, 13.7, 9.9 | 31.3, 36.3, 28.6 | 8.6, 7.7, 7.8 | 19.6, 17.5, 18.1 |

Four validators are the worst case for `assigned`: three run the slower second verifier, and each checks its quarter of the intake twice. On 320 validators that quarter is a 320th, plus the forwards of the active lanes.
Extrapolated from [the verifiers' own costs](second-verifier.md), a validator with AVX2 then needs 6.8 µs with `assigned` and 13.6 with `both`. So `assigned` is the default.

## What the first sketch missed

- **A client could block a lane.** An entry node with the faulty verifier would seal the forgery, and the other half would refuse that lane from then on. So intake and forwards pass both verifiers.
- **Honest peers would penalize each other,** because the half that accepts a batch serves it to the other. So a rejection runs the other verifier, and only an input that both reject has a culprit.
- **C29 did not exclude the batch.** A node suspected a lane only once it held the late batch, which it never does here. The accepting half would have failed every round that it proposes. A refused batch now raises the suspicion.
- **A changed assignment left old verdicts** in the cache, the queues and the batch log. The union of two assignments' first sides can be a supermajority. SV4 discards or checks all three.
- **The fastest library for one signature was `ed25519-zebra`,** which is also the second verifier's portable backend. Transactions no longer use it, so a lone signature costs more.

## Limits

- A stored batch that fails its second check is not deleted, because a wrong setting on every node could otherwise destroy the batches of a locked block. While it is stored, each start checks all stored batches again.
- That check runs on the replica's thread. For a backlog of a million transactions it takes about 4 to 7 s (extrapolated).
- The accepting half raises no alert for a batch, because it runs no second check.
