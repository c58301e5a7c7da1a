# Review of the version 4 specification

A model tester that did not write [execution-4.md](../../spec/execution-4.md), X11 or [payments.md](../../spec/payments.md) reviewed them on paper, before any implementation.
It asked whether a member can be debited twice, whether a proof of absence can be false or misleading, whether an order can stay without an outcome, whether memory or a
block's cost is unbounded, and whether a rule is ambiguous. Nothing here was measured.

## What holds

- **A key executes at most once.** Its bucket is removed only below the floor, the floor never falls, and V40 skips every body below it. No clock, setting or key rotation enters this argument.
- **A proof of absence is true.** Keys are sealed only below the floor's second, the blocks' ranges are disjoint and consecutive, and a duplicate still enters its own bucket.
- **Memory is bounded.** A block adds at most 245,760 hashes and can seal 262,144, so the unsealed hashes stay below `window_limit` plus one block. One partly sealed bucket comes on top: about twice the limit in all.
- **A merged write set equals its blocks.** The floor and the cursor only rise, so removing buckets once, at the end, removes the same ones.

## Flaws, fixed in the specification

| Rule | Flaw | Fix |
|---|---|---|
| O13 | Nothing tied a record's creation time to the batch's date. A batch that was run over a year before its date lost its records before the deadline, and **a rerun paid every row again** | `created_ms` is at least the date less 31 days, and the deadline at most the date plus 365 |
| O12 | The void had no deadline, so an expired record read as "no next attempt", and **a paid row as unpaid**. A reused reference returned an old answer | The void has a new reference and O13's deadline |
| O7 | A leg's receipt from another group counted, so a group read as settled although its other legs were never paid, or as expired although one leg was | A group's outcome needs every leg, or a settled leg with its own `group_hash` |
| O7 | Whoever chooses a victim's reference can find an equal id hash for another sender in 2^64 steps. That sender's receipt was the victim's own receipt, and could read as settled | The comparison includes `from` and `reference` |
| O7 | An order of the carry second that an earlier version had paid is skipped, but its old receipt counted only below the upgrade's floor. It stayed unknown forever | The old receipt counts up to the carry second |
| O11 | A rejected row that is then corrected has the outcome "reference used", so it could never enter the next attempt | Any rejection but `duplicate` counts, whatever its fields |
| O13 | Rows of an attempt created in the minute after the upgrade could get no proof of absence, so an interrupted run could never finish | A record's second is above the carry second |
| O2 | An order created in the 5 s pause can neither execute nor get a proof: 75,000 unknown orders at 15,000/s | A client that chooses the time waits for the pause to end |
| V32, V35, V50 | Two hashes of the payment window can share 16 bytes (2^64 steps, by one sender). V35 then repeated a hash, for which V50 allowed any root, so the upgrade could halt | The carry bucket keeps repeats. It is never sealed |
| V50 | It allowed a cursor inside an open bucket, which a sort at import would seal differently, a record without an expiry, and any `carry_second` | All three are excluded |
| V41, Resources | "Up to 65,536 open buckets" suggested a 16-bit bucket index. Within a block, and while sealing lags, there are more | Stated |
| V34, O9 | The range of a record's `from` and `member`, and the encoding of the date, were unstated | Stated |

## Accepted limits

- **A clock jump of over 18 hours can strand the floor.** The state cannot tell a jump from a halt. If the chain's time is that far ahead, 65,537 bodies in distinct future seconds, or `window_limit` of them,
  raise the floor above the corrected clocks. Bounding `created_ms` by the floor instead would refuse all payments after a long halt. Nothing is paid twice, and an order that names a time above the floor still executes.
  Admission should compare `created_ms` with the node's own clock too, which leaves this to a Byzantine validator.
- **Clocks that stay ahead strand it too,** slowly: the floor gains a quarter of the running time, so it reaches the true time after four lifetimes. An upgrade while the clocks are ahead sets it there at once.
- **After a correction, proofs of absence wait** until the clocks reach the chain's time, or a count limit applies. After a halt the lag shrinks by a quarter of the running time. Sending again, or a cancel, gives an outcome at once.
- **An order from before the upgrade, or from the minute after it, that never executes stays unknown.** If the carried hashes are within a minute's traffic of `window_limit`, V41 closes
  each second of that minute at once, and many orders end that way. Upgrade while the payment window is not nearly full.
- **The upgrade assumes that no earlier release paid an order more than 60 s before its creation time,** and more than 5 s if the payment window lacks it: under rule version 1, for a body of version 1, or with a lifetime under a minute.
- **An order with a future start cannot be cancelled early.** The cancel has the same time, so both become valid 60 s before the start, and race. Only a key rotation withdraws the signature.
- **The time is part of the order.** The same reference with another time is another order once the first has left the window. That includes a UUIDv7 that is sent once with a given time and once without.
  One random reference in 64 has the form of a UUIDv7, nearly always with a time far in the future, which no node admits.
- **A body with a rotated key gets no receipt.** Its outcome needs a new signature, or the proof of absence. If the old key returns within the lifetime, the body can still execute, once.
- **Records cost nothing and stay for 400 days.** One account can fill its pool's record quota, and pool 0 is open to anyone. Holds and records have a quota each, so 34 full pools of 250,000 reach `MAX_HOLDS`.
- **A corrected file whose senders are all new is a new batch.** No record connects it to the first.
- **"Unpaid" for a row is true when proved.** Another machine may start the next attempt afterwards, and pay it once.
- **A proof reveals up to 32 neighbouring id hashes,** which confirm a guessed sender and reference, and the number of sealed keys.
- **`MAX_OPEN_BUCKETS` caps the effective lifetime at 18 hours.** `window_root` hashes 40 bytes per bucket whenever the first bucket leaves: 2.6 MB at that limit.
