# Bug 3331 (open): `pay` with another `--from` pays a file again

A model found it by reading the previous release, where it took a second machine. A model tester reproduced it under rule version 4, on one machine.

**How it shows** (measured). A file without a `from` column is paid. The same command with another `--from` pays every row again, with the same batch id and creation time, and beside the first run's result file.

**Cause.** A batch id belongs to its senders, so the ledger treats the second run as another batch. The first run's result file does not stop it either.

**Possible fix,** not tried. Refuse the run if the result file has that batch id with other senders. That covers only one machine: across machines, a batch id would have to belong to the member.

**Test.** `test_file_with_another_default_sender_is_paid_once` in `testing/system/payments/test_repeat_with_changed_options.py`, an expected failure.
