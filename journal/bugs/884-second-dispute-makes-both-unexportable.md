# Bug 884: after a second dispute within 10 minutes, `dispute` exports neither

A model tester found it in the fix of bug 613.

**Cause.** The second was not saved, and the saved one was offered only while it was the latest. Finding a save after a restart also started the 10 minutes.

**Fix.** The export falls back to the saved dispute at any height. Only a save starts the interval.

**Test.** `testing/system/executors/test_export_of_two_disputes.py`. It fails on 8074141.

**Cost.** None.
