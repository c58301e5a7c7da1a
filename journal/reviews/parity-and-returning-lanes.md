# Review of checkpoint parity, returning lanes and the smaller records

A model-written review of the changes since `604e341` in the signer, storage, state, consensus, lanes, executor limits, exports and
admission, by a reader who wrote none of them. Figures are calculated unless labelled.

## Findings

| Finding | Action |
|---|---|
| **Two Byzantine validators could stop a node's block catch-up.** Requests went only to the fastest peers, and a failure changed no estimate. Two near validators could fail in turn, each before the request was repeated, so that no other was ever asked. A reconnection also erased a peer's record | Fixed. The validators asked least often for that height come first, a slow failure counts, and a reconnection resets neither. Observers are asked in rotation, because new keys are free. `two_peers_that_fail_in_turn_do_not_exclude_a_slower_one` failed before |
| **Anyone at the mesh port could delay listed observers.** All non-validators share one rate limit, and a message had begun to count once per 4 KiB. 64 unknown sessions with 2 MiB messages delayed each message of an observer by 32 s | Fixed. The size pauses only the sender's connection. `large_messages_of_unknown_peers_delay_only_their_senders` failed before |
| Validators with over a tenth of the connected stake can withhold their reports, and so keep a returning validator's intake out of blocks for 9 to 69 s | The delay is now at most 4 s. The threshold of a third would let a block wait for a whole region again |
| Returning lanes share one capacity per block, oldest batch first, and any validator can announce a return. One with a standing backlog takes all of it at block intervals up to 128 ms, and eight do at 1 s. An honest returning lane then waits until its return ends. Reproduced with `build_cut` for two lanes at 100 ms | Fixed. The capacity no longer applies to a batch that was held for 4 s |
| The limit on an executor's runnable threads counts the cores of the node's CPU quota, but the sandbox hides that quota. A runtime that starts a thread per core of a large host could be killed in a small container | Not changed, and not reproduced. Such an executor exceeds X4. The four built-in ones never start more than `thread_count` workers |

## Checked without a finding

- The signing record omits its parent's endorsements only under a lock. The signer never verifies them again, and C17 makes that block durable first.
- Lane sequence numbers follow from at most 15 earlier manifests of the same segment, also after a batch is forgotten.
- A repair writes only blocks that pass their checksums, and parity is deleted before its file and before a name is reused.
- A trimmed certificate is evaluated by the rule that verifies it. A timeout causes one relayed proposal per round and validator.
- A false `Returning` message limits its sender's lane, and can at most use up or lift the limits on other returning lanes.
- Every receipt that changes a member's snapshot has an entry of one of its accounts, and no account leaves a member.

Measured once, with four validators: `d329190` stored 80,000 transfers and was killed with `SIGKILL`. This build resumed from that data, and was killed
three more times. After each of those, one byte was inverted in every checkpoint file with parity, on every node. The nodes made 80 repairs, and
`qledger audit` then replayed all 278,000 transfers.

## Not read

The executors, the clients, `crates/cli`, `crates/tools/load`, the sync server outside its queue, and the changed tests. The archive, the admission
windows, the verification delay, the prefetching and the block ranges were read only as a diff. Power loss was reasoned about, and no new injection was written.
