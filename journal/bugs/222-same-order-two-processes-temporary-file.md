# Bug 222: Two processes collide on a temporary file

Found on 04284e4 by a model tester. One of two equal `transfer` commands exited with 3.

**Cause.** Both wrote `PATH.tmp` without a lock.

**Fix.** `replace_shared_file` uses a unique temporary name.

**Test.** `testing/system/clients/test_same_order_from_two_processes.py`, which failed with the programs and the SDK of 04284e4.

**Cost.** None.
