# Bug 1910: an order of a restart's own second survives it

**How it showed.** `test_payment_file_that_runs_during_a_total_loss_pays_its_row_once[True]` failed in 1 of 25 runs: its row settled although the batch record was discarded. A later run of the file would have paid that row again.

**Cause.** F13 raises the floor to the start of the first block's second, and nothing made that second later than the discarded blocks. The loss, the restore and the restart took under a second.
The same cause had three more forms. A discarded block can be 0.25 s ahead of its voters' clocks. A slow or Byzantine proposer can date the first block seconds back (C8).
And an order can be 60 s ahead of its block (V40): if its cancel is discarded, it settles beside its replacement. The fault model listed that last form as a limit, but a fix exists.

| Option | Result |
|---|---|
| The harness applies the manifest in a later second (in 61662d13) | It only hid the case from the tests |
| The first block's second must exceed that of the incarnation, which is the time of the proposal | It covers only the first form, and not even that if the author's clock is behind. A clock that is a day ahead halts the chain for a day, because a later manifest needs a higher incarnation. The guard would change too |
| `restart apply` waits before it hands over the manifest | No node changes. But it has to guess the proposer's clock error, and another route to a node skips it |
| The floor rises to a minute after the first block | All executors change, and members' orders are refused for the same minute |
| **Each validator refuses a first block until the second after its own adoption plus 60.25 s** | Chosen: all four forms. Like C8, it is a condition of the prevote, so no format, executor or guard changes |

Only the first and the last were built. The others were rejected by counterexample.

**Cost.** A restart takes 60.25 to 61.25 s longer (calculated), and again after each start of a validator that the quorum needs. No rule on times can avoid that minute: a new order from a correct clock
and an old one from a clock that is ahead have the same creation time. Tests set `replica.restart_delay_ms` to 0, or to 1 s in the simulator, and then still wait for the next second.

The start is derived from the monotonic clock. A stored wall-clock time would halt the chain for as long as that clock had been ahead.

**Tests.** `crates/protocol/replica/tests/protocol/restart_time.rs` runs on a virtual clock. Before the fix, the proposer dated the block at the adoption, and a voter accepted one of 330 ms later.
`test_restart_voids_an_order_that_was_ahead_of_its_discarded_cancel` has the last form, on processes. Before the fix, both the cancelled order and its replacement settled (measured). The simulator compares each first block with the discarded ones, in seeds without wrong clocks.
