# The fault model's arguments that a limit has no fix

A model tester checked eight arguments of [docs/concepts/fault-model.md](../../docs/concepts/fault-model.md) at 913b5352. Each find has its file in [bugs/](../bugs), with its current state.
The removed node's transfers became [bug 1090](../bugs/1090-removed-validator-loses-pending-transfers.md), and a cross-check's threads [bug 1095](../bugs/1095-cross-check-takes-cpu-of-primary.md).
The fix for a clock that is ahead was tried, and is unsafe ([bug 1072](../bugs/1072-two-wrong-clocks-move-chain-time.md)).

Two arguments hold. Six are wrong or cover only part of their limit. No suggested fix was implemented or tested.

| Limit | Verdict | Checked by | Find |
|---|---|---|---|
| Unrecorded swap lost with a disk | Holds only if no peer was reachable | Runs | 1075 |
| One proof per offender | Holds | Reading | |
| Empty node without seeds | Holds for an observer, is untrue for a registered validator, and has a fix for a standby | Runs | 1076 |
| Removed node's pending transfers | The reason is wrong, and a bounded fix exists. No promise is broken | Runs | |
| N26's handshakes | Does not hold | Reading | |
| Slow executor | Does not hold while a cross-check runs | Runs | 1074 |
| Sole witness's crash | Holds | Reading | |
| Clock limit | Some limit is necessary, but this one is a trade-off, and it is misstated | Runs | 1072 |

## An unrecorded swap lost with a disk
With no reachable peer, the disk has the only copy, so that case has no fix. But a swap need not *wait* for a copy in order to *send* one.
A swap was lost although two running peers listed it in `/v1/halt`, and one had relayed the signed declaration. One that a peer saw in a vote was lost after that peer's restart.

**Fix:** the validator broadcasts the signed declaration once its signer has stored it. Peers store the latest one per validator, and return it as in SW4.

## One proof per offender
The offender can sign unlimited conflicts, so every design needs a bound. The first proof already identifies and jails it, which is what P5 requires.
The stated reason is not the essential one: a proof need not start an epoch, as a rejoin starts none. Say that each would cost block space and permanent storage.
Also say that an unjail pardons *every* double proposal up to its block, even one that was still unknown (`record_evidence`, crates/safety/registry/src/operation.rs:170).

## An empty node without seeds
I moved all four genesis validators, and then started three empty nodes.
- An observer found no peer. **Holds:** nobody dials it, and any further source of addresses is a seed.
- A validator at its registered address voted after 0.7 s, because its peers dial it (N18). The text is too pessimistic.
- A standby did not vote. "It knows no other address" ignores its signer, which holds the verified current membership.

**Fix:** the signer stores that membership and returns its addresses. For the sentence about no validator at its registered address (not run), the served node could also give its signer its peers' last proven addresses.
Only a simultaneous failover of all validators then needs seeds.

## A removed node's pending transfers
For a crash, the limit holds: `pending` precedes any durable copy (P2). For a removal, "the key may be stolen" is no reason, because each transfer has its sender's signature, and no validator key can forge one.
The risk is a flood, which a quota bounds. A validator that was removed during a partition never delivered its 5 transfers, and still answered new ones with `pending` 25 s after its return.
It was not ready. With its key listed as an observer, all 5 settled, so the forwarding exists already.

**Fix:** for one transaction lifetime, peers send a removed key only the proof of its removal, and accept at most 262,144 forwarded transactions from it. It gets no ledger data.
I filed no find, because the client must resend anyway. If the limit stays, give that as the reason.

## N26's handshakes
A handshake proves that the key *is* at an address. A signature can prove that the key's holder *chose* it, which suffices to stop a third party from selecting the target.
crates/node/network/src/discovery.rs asks any known peer, also an observer or seed, dials any answer, and never penalizes a false one.

**Fix without a protocol change:** exponential backoff per peer whose answer failed; ask validators first; refuse loopback and link-local addresses unless the reporter has one of that kind.
**Complete fix:** peers relay an address record that the validator's key signed, with a sequence number. That needs an advertised address on standbys, and a new message for the signer.
A validator could then name an address only for itself, as a rotation already allows.

## A slow executor
A warm cross-check executes the same block on the same state and machine, so the node can distinguish a slow program from a large state.
With `flat` at 4 s per block, the node's own histogram had 76 s for `flat` and 0.013 s for `tree`. The chain stopped for over 20 s, and then ran at a quarter of its rate, with `problem: null`.

**Fix:** report and alert on that ratio, because the remedy, a swap, needs the diagnosis. A CPU quota or a lower priority would protect the node from a cross-check's threads without any diagnosis.
What remains: a slowdown within the normal differences between implementations, and the wait for the operator's swap (P4).

## A sole witness's crash
Between the arrival of a message and its first durable or remote copy, a crash erases it, and the offender need not resend it.
The node queues the sync at once (crates/node/node/src/session/proposal_writer.rs). A prevote that waited for that sync would only delay a second copy.
A relay on arrival would shorten the interval, at a quadratic number of messages, and would not remove it. The same holds for the loss of an isolated witness's disk.

## The clock limit
If a third of the stake may be Byzantine, no rule both continues with arbitrary clocks and enforces deadlines. But "accepting any time" is not the only alternative.
With 20.7% down and a 20% validator 60 s off, either way, there was no block in 40 s, although 59% had correct clocks. Finality resumed within about 2 s of the correction.

**Fix for a clock that is ahead:** follow a third of the stake for a block that is *older* than the local clock. One honest validator has then checked it.
That releases no hold early and rejects no valid deadline. The cost is that one slow honest clock plus the Byzantine stake could settle a transfer late, which the model already permits within a bound.
For a clock that is *behind*, keep the halt, because a future time cannot be undone. That is the argument to give.

The text is also untrue: it says that a *quorum's* clocks bound the time. Since the fix of 898, two validators with 69% of the stake suffice. They moved it an hour ahead (1072).
