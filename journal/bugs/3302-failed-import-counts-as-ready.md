# Bug 3302: a failed import counts as ready

A model tester found it.

**How it showed** (measured). A joining node's or a spare's executor crashed in its import, or computed a wrong root. The node still signed its readiness, and `signer assign` accepted it.
The rotation or the failover then halted a healthy chain.

**Cause.** The import counted as complete at the worker's first event, whichever that was.

**Fix.** The spare executor keeps the problem of its latest event. Only `ExecutorReady` clears it, and a later failure sets it again. `signer assign` names it.

**Test.** `testing/system/failover/test_failed_import_readiness.py`. Its four cases failed before the fix.
