# Bug 916: a sending command ignores signals once it has its outcome

A model tester found it. `transfer --receipt` ignored SIGINT while it waited for its proof, until the timeout. So did `group send`, and the wait for a hold's related receipts.

**Cause.** The submission installs signal handlers, and no later step polled them.

**Fix.** Those waits use `run_until_interrupt` too, and one signal ends all of them. The outcome is still printed. A proof that was not saved gives exit status 4, as after a timeout.

**Test.** `testing/system/clients/test_signal_after_outcome.py`.

**Cost.** None.
