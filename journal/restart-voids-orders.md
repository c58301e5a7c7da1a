# A restart voids every earlier order

## Problem

A restart manifest discards blocks, but not the signed orders that were made because of them. A model tester showed a second payment (bug 1360): the batch record was discarded, its rows executed on the kept branch,
and the next run of `pay` found no record and paid them again. The same cause had three more forms, found by reading:

- A row is rejected in attempt 0 and sent in attempt 1. If the rejection is discarded, both orders can execute.
- A cancel is discarded, and the order settles beside its replacement.
- An account is discarded, its id goes to another key, and an old order pays that key.

## Options

The first and the last were built. The others were rejected by counterexample or by their cost, without measurement.

| Option | Result |
|---|---|
| `pay` searches the rows' references after a restart (in 5f606509) | No proof covers "no receipt of any time", so a lying node causes the second payment. It costs 8 lookups per row, and fixes only the first form |
| Executors skip a row whose record is absent | A new field in the body, in six implementations, and it fixes only the first form |
| Orders sign the incarnation | It needs no clock. But an offline signer must know the incarnation, and every signature check, client and pending batch depends on it |
| **The restart's block raises the floor to its own time** | All four forms. V38 already allows the settings, so no executor changes |

The cost: a discarded payment can no longer be resent, and needs a new order after its proof of absence. A restart that discards nothing also expires the pending orders. The manifest cannot know that
it discards nothing, because a lost disk names no head.

## What the review of the design changed

- **The block has no batches.** Bodies execute before the floor rises (V39).
- **The floor is the start of the block's second.** The first draft had `lifetime_ms` 0. Only whole seconds are sealed, and the floor then stands still for a lifetime, so the orders of that last second
  would have been void without a proof for 17 minutes.
- **`pay` waits for the chain's time (O14).** A record may be 60 s ahead of its block. A floor 60 s ahead of the restart would need an executor change, and would pause every member. The wait is at most a block unless
  the client's clock is ahead, or the upgrade to rule version 4 was within the last minute.

A later failure showed that the block's second must also be later than the discarded orders. [Bug 1910](bugs/1910-restart-within-one-second.md) has that rule and its options.

## A floor that lags by over 49 days

`max_floor_step_ms` is a `u32`. An order survives if it was created over 2^32 ms after the base's floor. A long halt before the restart is harmless, because an order from the halt depends on no block.
It takes a base that is 49 days older than a discarded block, or halts that have left the floor that far behind.

| Option | Why not |
|---|---|
| More empty blocks, until the floor has arrived | Settings follow from the tip, which does not have the floor. Without it, the bound is the time since 1970: 420 blocks |
| The node's check refuses a restart block whose floor falls short | A network that was down for 49 days could never restart |
| `window_limit` 0 in that block | It passes only the highest bucket of the kept state |
| **V41 reads 2^32 − 1 as no bound** | Chosen: complete, for one line in each executor, the model and the node's check (bug 1410) |
