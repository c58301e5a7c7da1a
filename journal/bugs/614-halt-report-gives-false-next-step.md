# Bug 614: The advised swap does not end a halt, and the next advice is false

Found by an independent model tester.

**How it showed.** With `paged` down in a dispute, the advised swap left two voting implementations. The report then said that enough validators were connected.

**Cause.** The steps used the registry without the unrecorded swaps, and counted implementations that were offline.

**Fix.** The steps use the `VoterModel` of bug 605. A swap step is simulated with the default targets, and names the missing operators or another target if those do not suffice. On a chain that finalizes blocks, `swap` refuses a target that needs a validator that is down.

**Test.** Both tests in `testing/system/monitoring/test_halt_report_next_step.py` fail on 04284e4.

**Cost.** A refused swap waits 2 s for restarting validators.
