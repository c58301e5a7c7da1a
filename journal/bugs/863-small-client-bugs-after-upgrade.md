# Bug 863: three small client bugs after an upgrade

A model tester found them in the fixes of bugs 108, 115 and 830.

| How it showed | Cause | Fix |
|---|---|---|
| A rejected row of a sender that 04284e4 left unmarked could not be retried for a lifetime | The run took its own late marker for another copy's | It settles the fence before that marker |
| A correction that was changed back advised running the latest version of the file | The row's id is closed for good | The message also names a new batch |
| A repeat of a `freeze --only` that 04284e4 settled exited with 1 | A masked freeze was compared with a body that has both flags | It matches a body with the same flag in its direction |

**Test.** `test_bug_863_*` in `crates/cli/tests/operations/pay_copies.rs` and `testing/system/payments/test_repeated_freeze_after_upgrade.py`.

**Cost** (counted). One more statement entry for such a sender.

Under rule version 2 that repeat still exited with 3, because the clients refused the order before its lookup. Both now look it up first, and return a proved result.
