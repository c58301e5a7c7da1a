# Review: the recovery wait, disputed rounds and gap fetches

A model-written review of 229d59c and b226792, by a model that did not write them. It compared the changes with C15, C18, C20 and
C27 and ran the replica's `protocol` tests. It did not run the simulator or the fault scenarios.

| # | Finding | Outcome |
|---|---|---|
| 1 | The fault model said that an old answer needs the honest validators to be down, cut off or slow. The wait also expires while the node is still fetching their blocks. Reproduced with scripted peers: with 80% of the stake on old backups and an immediate claim of height 1,000, the node was caught up at height 6 | The documents are corrected. The behaviour predates the change and is outside the one-third budget. The comment in `is_tip_confirmed` that one honest answer is enough has the same limit |
| 2 | An operator's `rejoin` ends the wait for the remaining answers (reproduced). C18 did not say so | C18 corrected |
| 3 | The slower start while a validator is down, the gap fetch and three new checks were not listed | Added to the changelog, the operator guide and the promises |
| 4 | C15 did not say that a `diverged` validator is not awaited | C15 corrected |

No defect found in the changes, by reading:

- **C18.** The new condition only delays catch-up. Its deadline is set once, and the query timer evaluates it, also on observers. If every
  validator answers, it adds no wait, so a new network and a rejoin are unchanged. If the chain advances during the wait, the node
  does not resume at the responders' height, and the guard still enforces C16.
- **C15.** The flag affects only timeouts, a log line and a metric. A round is no longer disputed only if the missing votes could complete a
  quorum, which a silent connected validator could already cause. An honest validator that restarts during a dispute and skips rounds can
  now add 0.25 s for each of them. The limit stays 4 s.
- **C27.** A request to the owner does not advance the rotation, so every peer is still asked, after a third more requests.

| Changed test | Strictness |
|---|---|
| `operator_commands.rs` | Equal for rejoin: every assertion remains, and the validator still abstains after the 1.5 s until the valid command |
| `status.rs` | Stricter: the same case and limits, and one more case |
| `batch_fetches.rs` | The same assertion, and one more test |
| `blocked_lanes.rs` | Stricter: 1 s instead of 6.4 s |

With the product code of 51eee09, the three new or extended `protocol` tests fail and the other 47 pass.

## Stored evidence and round claims

A model-written review of 26b9a5e and 273a513, by a model that did not write them. It ran the replica's `protocol` tests and three
temporary ones. It did not run the simulator or the fault scenarios. It found no defect in either change.

- **Evidence.** Only the node's own stored list can hold evidence of a later height: a peer's is refused (tested), and the pool keeps one
  per offender and kind. A proposer leaves it out until its height (tested). Until then it excludes other evidence of that offender and
  kind, which would record the same offence.
- **Round claims.** Claims affect only `nil` votes and round changes, never a quorum or a lock. An honest peer repeats its round on every
  connection. A peer that reconnects to withdraw its claim gains no more than by staying silent.
- **Tests.** Each new `protocol` test fails without its fix, and the evidence test also without the check in `finalize_block`.

| # | Finding | Outcome |
|---|---|---|
| 1 | The limit about a stale disputed block still holds and was undocumented. Seed 15,332,784 shows that the halt has no bound while no other proposer is usable | Added to the fault model. The remedies are by reading |
| 2 | A restart still deletes a stored rotation whose predecessor was in a dropped block (reproduced), and likewise a change (by reading). This predates the commits | Added to the fault model |
| 3 | No committed test asserts `EarlyEvidence`, on which the retention relies, or a cleared claim's effect on C14 | Listed as promises without a check |
| 4 | C13 did not say that a new connection also clears the claim for C9 and C14. Both fixes and several changelog entries were missing from the promises | Corrected |
