# Review: the signer, reads, unique payments and changed tests

Model-written, by a reviewer that wrote none of the code. It covers changes since 63c837c, but no lane or collector rule.

## Restarts, from three sources

This account came from `signer.rs`, both `recovery.rs` files and the diagram in `spec/consensus.md`. The reviewer had read the design's goals,
but no rule of the specification.

1. Each start draws a nonce and closes the last used slot.
2. A peer's statement counts once certificates prove it.
3. With enough responders that have complete records, the signer closes its round and the next, and adopts the highest prevote quorum.
4. With an incomplete record it also abstains at that height, until finality or until all validators have answered, and skips the next round 0.

The specification confirmed it. The three sources do not show how a copy is detected, or that the parent must be durable first (C17).
C18 (steps 2 and 4), C19, C20, G5, G9 and G10 needed a second reading, and were reworded. C18 had omitted the condition for an incomplete record.

## Fixed

Each test failed before its fix.

| Finding | Test |
|---|---|
| Both clients returned `Expired` for a settled payment, if another body settled it after the resent one had expired and the lookup failed | `expired_copy_of_a_settled_payment_is_unknown_if_the_lookup_fails`, in Rust and Python |
| The signer signed two proposals for one slot, once an early proposal for the next height had replaced the record of the first (G4) | `an_early_proposal_keeps_its_slot_after_the_next_one_replaces_it` |
| `pay --unused-through` did not apply to the markers, so no batch could be paid through pruned nodes | `batch_with_unused_through_is_paid_once_through_a_pruned_node` |
| Intake was split every 4,096 transactions, also inside a bulk. Valid signatures then failed, and took the slow search | `intake_is_split_only_between_bulks` |
| `cancel` exited with 0 for the reference of a settled body of version 1, which the index omitted. Older index runs are now rebuilt, and histories have version 3 | `cancel_finds_a_settled_body_of_version_1` |

`group sign` accepted any `unused_through`, so a preparer could have a settled group signed and settled again. A signer now looks the reference up,
or gives its own height. This was found by reading, and its tests were written with the fix.

## Open at the time of the review

- A read error in the last batch segment or the membership log fails the rewrite of its tail, and so the start (read).

Reading found no defect in round and dispute certificates, the clock rule, the read barrier, the cache of verified votes, rule activation or
payment proofs. To stop a node through fork detection, a liar needs a valid quorum certificate and a third of the current keys' stake.

## Changed tests

| Tests | Verdict |
|---|---|
| Simulator: abstention | Had been deleted. Restored, except for the later rounds of a height at which only an unlocked round 0 was lost (C19) |
| Simulator: synced lock | Any later slot excused a missing lock. Now only a later lock or height does. With both checks, 600 seeds pass |
| Simulator: repeated votes, coverage | As strict. A repeat was checked when first sent. A rejoin no longer excuses a double signature |
| Simulator: mass restores | The exemption covers only heights above the finalized one, and does not apply to P1 |
| Chaos dispute comparison | As strict: every header field but the time must match |
| Replica: rounds, disputes, unsynced tip | Equivalent under certificates. One test covers catch-up and rejoin, which now share one path |
| Network: `sessions.rs`, `limits.rs` | **Weaker, not restored.** They no longer check that a closed session's queued messages are dropped, or the text of the refusal at the peer limit |
| Network: `fairness.rs`. Commands. API. SDK. Storage mock. `batch_is_verified_once`. `paged` | As strict or stricter. Changed expectations follow the specification |
| `refuses_a_wrong_genesis_file` | As strict: the wrong state is never loaded. It now leads to a state sync |
| History checker | `not_received` and `not_in_history` are checked as `pending` and `expired`. `partitioned` is an accepted 503, like `syncing` |
