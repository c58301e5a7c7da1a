# Bug 616: The page mixes a duplicate with the first result

Found by an independent model tester.

**How it showed.** "not executed" stood above the amount and id of a transfer that had settled.

**Cause.** The page replaced only the status in the first result's fields.

**Fix.** The duplicate and the transaction that used its reference have separate lists.

**Test.** `test_page_fields_describe_one_transaction` fails on 04284e4.

**Cost.** None.
