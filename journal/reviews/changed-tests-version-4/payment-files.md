# Changed tests of `pay`

Row identity by content, journals, markers, labels, added rows and non-ASCII batch ids are withdrawn. The new tests are in `testing/system/payments/test_payment_files.py`.

| Deleted or changed | Its user's scenario | Now |
|---|---|---|
| `operations/pay.rs`: killed runs, and the halt | Kill, save again, rerun; edit during a halt | `test_killed_runs_*`, `test_reordered_copy_*`, `test_halt_*` |
| `operations/pay_batches.rs` | A copy, a changed file, a cancelled batch, an old journal | `test_correction_*`, `test_other_rows_*`, `test_cancel_*`, `test_batch_of_an_earlier_release_*`, `journal_of_each_earlier_release_*` |
| `operations/pay_copies.rs`: 107 to 109, 206 to 210, 827 to 886, 906 | Copies that are edited, retried or cancelled at once | The same, and `test_payment_file_model.py` |
| The same: 110, 112, 815 | A node hides a marker or a rejection | `test_node_that_hides_records_*` |
| The same: 201, 205, 207 | No false status after an error, a signal or in a halt | `truncated_file_pays_nothing`, `test_signal_*`, `test_halt_*` |
| 851, 882, 937, 970, 991, 992 | Equal rows keep their statuses | Rows have ids. The model test draws equal rows |
| 853 | A plain run after `--cancel` | `test_cancel_*`, `request_follows_the_latest_result` |
| 1063, 1102, 1103, 1118 to 1120, 1143, 1144, 1154, 1157, 1171 | Similar batch ids | Ids are ASCII and ignore case: `id_with_an_invisible_*`, `test_reordered_copy_*` |
| 107, 111, 112, 827, 833, 923, 990, 1061, 1155, 1156 | A batch of an earlier release is paid again | `test_batch_of_an_earlier_release_*` |
| 887, 1089 | The cost of scanning statements and blocks | There is no scan |
| `test_pay_journal.py`, 883 (`pay`) | The journal is synced before sending, or its disk stalls | There is no journal |
| `test_pay_model.py` | Random edits and faults | `test_payment_file_model.py`: the same oracle and steps, with expiries and corrections of unknown rows instead of added rows and restored journals |
