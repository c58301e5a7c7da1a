# Bug 601: A voided consensus upgrade is reported as in effect

Found by an independent model tester.

**How it showed.** `membership submit` exited with 0 for an `upgrade --consensus` whose sequence number another change had used.

**Cause.** The command took this kind of change to be in effect without reading anything.

**Fix.** The admin status has the consensus version, and `submit` tests it. `/v1/status` and `membership list` show it.

**Test.** `test_submit_succeeds_only_for_a_recorded_upgrade` fails on 04284e4.

**Cost.** None.
