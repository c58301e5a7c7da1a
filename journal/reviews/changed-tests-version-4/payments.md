# Changed tests of payment files and restarts

| Test | Change | Why |
|---|---|---|
| `test_payment_file_that_runs_during_a_total_loss_pays_its_row_once` | One more assertion: before the rerun, the row is paid only if its record is kept | The row of a discarded record used to settle, and was then found by a search |
| `test_bug_1343_*` | One more assertion: the row's block is later than its creation time | O14 |
| `test_killed_runs_of_a_large_file_pay_each_row_once` | `QLEDGER_PAY_ROWS` is gone, and the default stays | `test_million_row_file.py` has the large case |
| The simulator's clients | An order below the floor of a restart's first block needs no receipt. The checker requires that floor, and no receipt in that block | F13 expires it. Seeds 172, 220 and 257 waited for such an order |
