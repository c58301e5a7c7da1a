# Review of standing swaps, vote collectors, the prepared commit and the relay

A model-written review of `f3d29d3`, by a reviewer that wrote none of it. It rests on reading. The figures labelled measured come
from one temporary unit test, and no failure was run on a network. Figures are for 320 validators and default settings.
The review changed no code: each finding was open when it was written.

## Findings

| Severity | Finding | Proposed fix |
|---|---|---|
| High | **The bulk budget counts wire bytes** (`node/src/ingress.rs`). A bulk of 2 rows and 4,094 copies of one signed row is a valid batch of 12,770 bytes that decodes to 720,896 (measured). One peer can queue 512, which take 352 MiB instead of 8 | Charge the decoded size |
| High | **One owner can use every relay's share at the targets that it chooses** (`mempool/src/relay_tree.rs`, `node/src/verification/queue.rs`). Each relay admits 2,334 rows/s for 17 fixed targets, or 39,321 for one (measured). A target charges them to the relay, and verifies them before any lane quota applies. With 300 relays that is 700,000 or 12 million signatures/s (extrapolated), queued before honest batches. The silence of 7% of the stake halts finality | At the target, limit the queued relayed batches per signer, and drop the excess |
| Medium | **An owner can disable the resubmission of forwards** (`resubmit_skipped`). It sends one block limit of rows to one entry node only, so that `may_fill_block` stays true there (measured with 129 batches). Forwards that it seals for that node only are not resubmitted, and wait until that node proposes | Test whether the finalized block was full |
| Low | The status takes `supply` from the state, which is one height ahead of `height` while a block is syncing | Publish the supply with the head |
| Low | SW2 reads the reported prevotes, which include a collector's unsigned list (R7). After a decision, a lying collector can start a standing swap. SW1 still decides which votes count | Ignore prevotes after a decision |
| Low | R2 sends every vote with a declaration to everyone, but the code sends standing votes to the collectors | Correct R2 |

## Checked without a finding

**Standing swaps**

- A faulty implementation relabels itself, alone or beside ordinary declarations: standing votes never enter Q2.
- Two implementations against two, or one offline: no standing vote counts, so the halt continues.
- A standing declaration is replayed as an operation or a swap: sequence 0 is refused as stale.
- The SDK and the history checker move a standing vote's stake, and Rust does not. They agree, because Q2 already holds wherever it counts.
- The read barrier and the signer's recovery count a standing voter under its registered implementation, which is an upper bound.

**Collectors and the signature cache**

- Queued votes count only after verification, and only their signer can queue them. Reported prevotes never reach a tally.
- The cache compares signature, key, domain and payload, stores no failed batch, and is bounded.
- Subscriptions, prevoter lists and certificates of far heights or rounds allocate a bounded amount. Forged certificates count toward the limit on invalid messages.
- Withheld certificates lead to a broadcast after one timeout.
- The holder of a second proposal broadcasts it on a certificate for another block, or with its prevote when the round fails.

**The node's check and the prepared commit**

- The issuer rotates its key, or is opened, and then funds in the same block. No member can replace an authority's key.
- Failed groups; a hold that is created and posted in one block; a slot that expires and is reused; expiry at exactly the block's time.
- New accounts in a partly filled leaf, and the supply of the upgrading block.
- A checkpoint replaces the base between preparation and commit, or another candidate is finalized.
- A parent's commit is queued before its child's check, and no prepared update survives a restart.
- Account, supply and page reads wait until their height is durable.

**Lanes and the compact encoding**

- Truncated rows, mask bits above the last word, repeated words, excess rows and a wrong flag are refused. Hashes cover the plain rows.
- A second hop is never relayed again, and a relay is not penalized for an owner's payload.
- Refused, overdue and orphaned forwards return to another lane or to the own. Header chains are bounded by `MAX_LANE_BATCHES`.
